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

The first complete version (4378b7fd) had no linearizability violation. Its faults were in what surrounds the commit. Random runs found only one entry of this table; the others came from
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
| A disk inside a share was unmounted, and `get --delete` emptied its local copy | Reading, then a test | Lost data |
| After an equal `put` had confirmed a file, an earlier one still replaced it, although the share retained it | A reproducer | Order |

Tests of the fixes found two more: a lower directory of overlayfs could not be replaced, and stale attributes on FUSE failed a `put` once.
All are fixed, except that overlayfs needs two runs.

## The result

After the last fix, on the transfer code of 6f4e0a64, on a loaded machine:

| Check | Size | Result |
|---|---|---|
| Process tests | 390 cases in 3,018 lines, 150 s with ten workers on four cores. 0.2.1 had 574 in 4,638 lines, and took 225 s | All pass, with no expected failure |
| The campaign, 48 rounds of seed 8 | 1,560 puts, of which 883 committed and 424 had a `conflict`; 5,040 gets; 107 trees, of which a full disk excused 16 from the check of retention | No violation |
| The same checker on loopback: tmpfs, ext4, Btrfs, bindfs and exFAT, four of seven runs with kills of the daemon and of commands | 2,575 commands | No violation |
| Random pairs of trees with odd names, read-only directories and symlinks, against a model, without privileges, on those file systems, XFS and overlayfs | 840 updates | Trees and retained data matched |
| A copy of the disk before each rename of a `get`, on ext4, XFS and Btrfs | 9 series | The old tree, the new one or a marked one; a rerun completed it |
| An error or a kill at each call of nine system calls; the daemon and the command killed at each rename; another user's commit killed at each rename | 18 series | No unmarked mixture, and no lost file |

Only the first two are in the repository. The others were variations of them that take ten minutes.

Not tested: NFS, SMB and ZFS; a disk that reorders writes, because a copy of a loop device's image keeps their order; a `put`'s power loss in the middle of its commit, which only the simulation covers; steps of the clock.
A symlink's time is not updated on FUSE.

## The reproducers of earlier checks

Of the 46 that concern transfers, 38 passed on 0.2.1 and 36 pass now. Four were fixed, and six no longer complete their setup:

| Script | Now | Why |
|---|---|---|
| `unmounted_share_deletes_copy`, `destination_file_systems`, `put_overwrites_later_put_after_two_restarts`, `resumed_put_overwrites_confirmed_equal_file` | Pass, and failed before | |
| `resume_after_write_error`, `resume_after_writeback_error`, `retry_timeout_ignores_stalled_attempt`, `waiting_put_overwrites_later_put` | Setup fails | They wait for partial data inside a new tree, which is now staged in its parent. Copies that look there pass. Only the last asserts an order by start time |
| `resumed_put_overwrites_later_file`, `unrelated_put_clears_incomplete_marker` | Setup fails | They wait for a new tree to fill up file by file. Only the first asserts an order by start time. `test_only_a_transfer_of_the_affected_entries_completes_a_tree` replaces the second |
| `get_overwrites_later_put_after_state_restore` | Setup fails; showed its bug before | It needs a suspended put to lock a new tree. `test_interrupted_transfers_do_not_undo_a_later_put_across_restarts` replaces it |
| `earlier_put_wins`, `delayed_put_replaces_symlink` | Still show their order | No design excludes it. Tests require that the later data is retained |
| `stale_hash_cache_after_disconnect` | Setup fails, as before | The sender syncs a file before it caches its hashes |

With a new tree staged inside its destination, four of those that failed in their setup pass: `resume_after_writeback_error`, `retry_timeout_ignores_stalled_attempt`, `waiting_put_overwrites_later_put` and
`get_overwrites_later_put_after_state_restore`. `resume_after_write_error` now gets further, but ext4 aborts its journal when an extent block misses the full pool. That happened in every run, and in one of six on 0.2.1, and [is fixed](bug_tree_sync_aborted_ext4_journal.md).

Three scripts of the 58 about lost data cannot complete their setup, because each needs a state that the product no longer allows:

| Script | Needs | A copy with another trigger |
|---|---|---|
| `resumed_put_overwrites_later_file` | Files of a new tree that appear before its commit. It also asserts an order by start time | |
| `unrelated_put_clears_incomplete_marker` | The same | Kills the `put` after 5 MB are staged. A `get` reports `is incomplete`. After the second `put`, whose source has that directory with every file excluded, a `get` returns it empty. The script calls that its bug, but it is the second `put`'s version and has nothing of the first, which never committed |
| `stale_hash_cache_after_disconnect` | Hashes that are cached while the data is not on the disk. The sync that prevents this is the fix of 0.2.1, and a test requires it | Changes the block on the unmounted device instead, and passes |

The last of those three fails in the same way on 0.2.1. The second passes there, and cannot pass while a commit is all or nothing. All three are now tests with other triggers:
`test_resumed_put_of_a_new_tree_does_not_replace_a_later_file_in_it`, `test_put_that_excludes_an_interrupted_tree_publishes_none_of_its_files` and `test_get_repairs_an_uploaded_file_whose_disk_lost_a_write`.

A second review of the deleted tests found five promises that had lost theirs: a transfer that only waits creates nothing, waiting transfers keep their order, cancelled ones do not count
as a stalled share, a long refusal makes a `put` late, and a destination that is renamed during an outage is an error. All five held, and have tests again.
