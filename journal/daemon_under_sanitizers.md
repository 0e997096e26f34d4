# The daemon under sanitizers

The sanitizers covered only unit tests and simulations, which run no second thread of the daemon. We ran 17 files of process tests, 417 cases, on a machine with a load of 100 to 200.

| Sanitizer | Reports |
|---|---|
| ASan and UBSan | None in about 410 cases. LeakSanitizer fails under `strace`, which kept the tests that inject a fault at each call from ending |
| TSan | No real one. Eight were in glibc's `tzset`, whose lock it cannot see, and three a lock order between a table and a local one |

Under TSan and that load, one of the concurrent connections of `test_forward.py` was reset, and one suspended `get` reported a conflict for another path than its test expects. We did not follow either.

`.ci/run` now runs five files, 127 cases, under ASan and UBSan, after everything else. TSan runs only the three without shares: it aborts in the `clone` of the later probe of writable shares,
which it takes for a fork. A report ends the daemon, which fails its test: before its suppression, the report in `tzset` failed two.
