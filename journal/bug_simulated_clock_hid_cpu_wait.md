# The simulator's clock stood still while a node read its socket

**Found by** tracing why a twelvefold overload of a large office failed requests with `unreachable` in 6 of 72 seeds.

**Cause.** The daemon reads the clock for each batch of 64 datagrams, and the simulator did so once for up to 512. The later requests
of a turn therefore seemed to have waited less, although 100 ms of reading had passed. One turn admitted 245 streams, and the first
limit reached the openers 0.4 s late.

**Fix.** The simulator advances a process's clock for each batch. This changes no daemon. No request failed in 24 seeds, where three
had failures before, nor in six seeds with 150 pulls, where all had.

**Test.** `test_every_request_of_a_twelvefold_overload_is_answered_or_refused_within_three_seconds`. It replaces two expected
failures, with their seeds and the stricter of their limits.
