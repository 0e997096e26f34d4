# An independent check of transfers as transactions

A model that wrote none of the transfer code tested it against [the contract](../docs/transfer.md), through the command line only,
and then read the code to aim further tests.

## The tests

The 574 process cases of 0.2.1 pinned the order by start time, its files (queue, history, tickets, `/dev/shm`) and 0.2.0 peers, and 29 of them were
expected failures. Each case was kept, replaced or deleted by one question: does a user still get that behaviour?

| Old cases | Now |
|---|---|
| Content, attributes, patterns, reuse, the hash cache, full and failing disks | Kept. They know only the prefix of reserved names |
| "The later transfer is never overwritten", across restarts, restored state, mounts, containers and users | The passed transfer must report `conflict` and change nothing, or `get --before` must return what it displaced |
| Markers, tested by writing or reading their files | Made by a real fault: `strace` kills, fails or stops a transfer at its n-th call, for each n. Earlier releases' markers come from archives that those releases wrote |
| Queue, tickets, rollback detection, 0.2.0 peers, messages of protocol 2 | Deleted. The new messages have unit tests and a fuzzer |
| A campaign of overlapping puts, whose oracle was the order of arrival | Deleted in favour of the checker below |

Four expectations were relaxed, because the old ones described a mechanism. Damaged partial data may be fetched again instead of failing the transfer.
A change of the source matters only for data that is still needed. Two names that collide on exFAT fail the whole transfer. An extra directory of any depth can be deleted.

## The checker

The old checker treated each path as a register with distinct writes, which can be decided without a search. That cannot express a put of
a subdirectory, a merge without `--delete`, or a precondition. The new one searches for a serial order over a map of paths. The search is exponential in the number
of commands whose outcome is unknown, so each tree gets only 24 commands. Taking the order from `vantage history` would have avoided the search, but would have trusted the product.

A full disk excuses lost retained data. With one audit at the end, a single full disk would have excused the whole run, so each tree is audited as soon as it is finished.

Besides planted histories in `test_command_checker.py`, four faults were planted in a wrapper around the real program, for two rounds each:

| Fault | Found as |
|---|---|
| `--if-version` is dropped | `linearizability`, 3 times |
| `put --delete` does not delete | `linearizability`, once |
| One put in 20 commits and reports `conflict` | `failed_put_effect`, 4 times |
| `history` omits its newest commit | `retention`, 7 times |

## What it found

The first complete version (4378b7fd) had no linearizability violation. Its faults were in what surrounds the commit. The random campaigns found only the last one in this table; the others came from
kept tests, faults at each call, and reading.

| Finding | Found by | Kind |
|---|---|---|
| A `get` behind another transfer, or one that was suspended early, observed arbitrarily late, replaced a confirmed `put` and retained nothing | Reading, then a test | Lost data |
| On a full disk, retained data was deleted while abandoned partial data stayed | Reading, then a test | Lost data |
| Deleting a displaced directory also deleted unobserved data in its reserved children | Reading | Lost data |
| A revert hid a file that another program had just saved, and reported `conflict` | An edit before each rename | Wrong answer |
| An incomplete subdirectory of the source failed alone, which made a good copy a marked mixture | Reading, then a test | Regression |
| On a full disk, `--delete` failed, and a rerun could not delete the partial data that filled it | Kept tests | Regression |
| Leftover directories after a kill or a power loss; an error that named an internal file; a manifest that was no progress for `--retry-timeout` | Faults at each call; kept tests | Minor |
| A transfer that only waited created its parent directories, which gave the running one a `conflict` | The error counts of a stress run | Regression |
