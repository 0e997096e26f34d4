# A large hosts file stalled the event loop at each lookup

**Found by.** The independent, model-run test of durability.

**Symptom.** With 200,000 entries, each lookup stalled the daemon for about 30 ms, and the p99 of requests
rose to 1.70-1.79 round trips.

**Cause.** c-ares parsed the file on the event loop.

**Fix.** A worker thread searches the file. DNS queries stay on the loop, in the system's order of sources, so
that they can be cancelled and work at a limit on threads.

**Cost.** A short-lived thread per lookup.

`getaddrinfo()` has since [replaced c-ares](daemon_operation.md#dns).

**Test.** `test_daemon_answers_and_stops_while_it_reads_the_hosts_file` uses a FIFO as the file.
