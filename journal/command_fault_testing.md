# Fault testing of transfers and membership

## Problem

Streams had a randomized fault campaign and a history checker, and an independent check of 0.1.0 found
no fault in them. Transfers and membership had only example tests, and it found many there. Fixing those
examples would not show that their siblings are gone. A model that wrote neither the transfer nor the
membership code built this campaign from the documents and the fault reports.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where it runs | Real daemons on the emulator, through the command line | The simulator: it has no files or commands, and could not run 0.1.0 |
| What a correct `put` is | Each path is a linearizable register. Every version is distinct, so a pairwise test of first and last operations is exact | A search over orders, which is exponential. "The last acknowledged put wins", which is wrong for overlapping ones |
| Seeing a repeated `put` | A thread reads the office's disk every 10 ms | `get` alone. If A is applied, B overwrites it and A is applied again, that equals the legal order B, A unless somebody saw the first A |
| Fault timing | Rounds of seven kinds, with random nodes and durations | Independent random faults, which would rarely hit the 40 ms between a `put` taking effect and its reply |

## Making it sensitive

Each of these versions missed a fault that was known to be there.

| Version | What it missed | Why | Change |
|---|---|---|---|
| All versions had one size and modification time | A repeated `put` in 0.1.0 | That release skipped every upload as unchanged, so one fault hid the other | Four modification times |
| Old disks were copied at random times | `token_uses` in 0.1.0, in 56 rounds | Tokens were spent right after their creation, so a copy rarely held an unspent one | Create a token, copy the disk, then spend the token |
| A revoked member tried all offices | Nothing in 0.1.0, but the new daemon learns of its own revocation, and refused 3,304 reads of one run without asking an office | | Restart it for each attempt, with one seed |
| It tried the offices in turn, and new members stayed connected | A planted fault: every office runs `force-ready` 1 s after its start. 0 violations in 21 rounds | Presumably the new members told the office, and most attempts waited for offices that were down | Cut their hosts off too, and try only the office with the bad disk: 150 and 209 violations on two seeds |

## Results

Violations in 21 rounds of 0.1.0, for seeds 1, 2 and 3, beside 560 rounds of 4dbbbef:

| Property | 0.1.0 | 4dbbbef |
|---|---|---|
| `one_version` | 3, 0, 8 | 0 |
| `current_version` | 106, 75, 99 | 0 |
| `put_order` | 244, 155, 200 | 0 |
| of which a version appeared on the office's disk twice | 8, 5, 5 | 0 |
| `revoked_access` | 101, 113, 88 | 0 |
| `revoked_token` | 40, 23, 22 | 0 |
| `token_uses` | 0, 3, 2 | 0 |
| `unique_name` | 57, 43, 50 | 0 |
| `recovery` | 0, 0, 0 | 0 |

A build with the transfer fixes but not the membership fixes violated exactly the four membership
properties, in 42 rounds. The version of the campaign before the last also ran 420 rounds on d7294b6
without a violation. So the campaign confirmed the fixes, and found no new fault.

## Not covered

Power loss, because a killed process keeps its unsynced writes. Two lost disks at once, which
`docs/membership.md` excludes. Trees whose file names change, `--delete`, `ca cancel`, the revocation of
an office, and a mesh with one office; those have example tests only.
