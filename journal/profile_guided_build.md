# A profile-guided build

**Problem.** The profiles of a home and of an office are flat, and a home runs each function with a cold instruction cache. That is where the compiler's layout and inlining should help most.
`-O2 -flto` alone had [gained nothing](cpu_per_packet.md), and a profile had not been tried.

**Method.** GCC 12 built `vantage-sim` of b1dd1478 with `-fprofile-generate`. It ran `consumer_release` with 60 homes, `all_pull` with 300 and `churn`, in 80 s. The daemon was then built with
`-fprofile-use -fprofile-partial-training -flto`. The simulator is deterministic and needs no root, so a package's build could repeat that. It trains only `src/core`.
Both daemons ran at the same time on the same two cores of a busy machine, on three seeds.

| | Plain | With the profile | Gain |
|---|---|---|---|
| A release to 14 homes: a home, us per packet | 32, 29, 32 | 30, 28, 31 | 3-6% |
| Its origin | 23, 22, 23 | 20, 19, 21 | 9-14% |
| `head_of_line`, CPU s/GB | 37.0, 27.8, 33.8 | 30.7, 27.3, 30.0 | 2-17% |

**Decision: not adopted.** Half of the time is the kernel's, and much of the rest waits for data, so the gain is about a tenth. For that, each change of the core would compile it twice, train, and link for minutes.
If only the packages were built so, users would run a binary that no test has run. A committed `.gcda` file is valid for one compiler, and loses each function that changes.

**Static linking** was not built. The dynamic loader takes about 5 ms of each `get`, against 2 s for the daemon beside it.
