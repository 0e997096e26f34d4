# The cost of one put

**The problem.** 1,000 simultaneous puts into one directory cost 228 to 449 CPU seconds, and once only 10 ended in 150 s. A put of one byte into a directory of 200,000 files cost 2 s.
Three things grew with others' data: each step listed the directory, opened every other transaction's record, and polled the directory's one lock beside up to 1,023 threads.

**The rule.** The stored format and the commit protocol stay as they are, because other processes, users and releases share them. The daemon only skips work whose result it knows.

## Finding the reserved names

| Option | Result |
|---|---|
| All transactions and markers in one subdirectory | Not built. A release that lists the directory would miss the markers, and a shared subdirectory needs an owner |
| Filter while listing, without sorting | The fallback, for a `get`, Windows and file servers. It still reads every entry at each step |
| Trust a listing while the directory's change time stays | Not built. The put itself changes it, which hides another's change |
| **One listing, then inotify** | Chosen: 0.02 CPU seconds for that put, averaged over five, with the one listing |

The index must give what a listing gives. A listing waits for the directory's lock, so it shows a rename that an earlier lookup has seen, and the protocol relies on that for a revoked lock. The event is queued slightly later than the lookup can see it,
but under the same lock. So each query first reads one entry. The kernel's watch identifies the directory, and after lost events all are listed again.
Commands have no index, because a user has only 128 inotify instances.

## Other uploads

| Option | Result |
|---|---|
| Admit fewer uploads | Not built. That many slow homes would block all others |
| The destination's hash in the ID | Not built. An interrupted transaction must be visited even if it is unrelated |
| **A registry of the running uploads** | Chosen. A running upload holds its lock, so every visitor already did nothing with one that it does not overlap |
| One commit at a time in a directory | Not built. About half of a commit's syncs are outside the lock, and would no longer overlap |
| **Eight turns in a directory** | Chosen. They cover the validation too, which also polls the lock. A turn can hash a large file or stall, so all running ones stop counting when none has ended for a second |

## Results

Three cores of a busy machine, with the commands on the same cores, one run each unless two figures stand.

| Case | Before | After |
|---|---|---|
| 1,000 new files, tmpfs | See above | 22 and 25 s; 32 and 35 CPU seconds |
| 1,000 replaced files among 5,000, ext4 | Not run | 32 s; 28 CPU seconds |
| 300 puts to 30 names among 5,000, ext4 | 210 succeeded in 150 s; 399 CPU seconds | All in 22 s; 45 CPU seconds |

In the profile of the first case, a third of the time went to folding the case of each reserved name and to hashing the name of an old staging directory for each. Both were removed before the other two cases.

**What still grows.** Each step passes over the names of the running uploads in memory. Puts of one name poll each other's records while they wait. Each put lists the share's history, at about 0.8 ms for 1,000 retained commits.
Where a commit takes over a second, the turns no longer limit the polling.
