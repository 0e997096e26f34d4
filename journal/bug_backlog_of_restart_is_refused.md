# Streams are refused just after a graceful restart

Open. Found by `GracefulRestartTest` in the simulator. After a restart of 1.8 s, the next second's streams got `overloaded`, which
is safe to retry: in 7 of 480 seeds at 20% of the link's rate, and in 28 of 100 at 40%.

**Cause.** The streams that waited leave at once, on a link that has yet to find its rate. About 0.4 s later the responder's
backlog grows by the whole burst again, apparently after a spurious timeout. The route's `AdmissionController` counts that as
demand, so the mean size of a stream doubles, and it pauses the opener. Counting only first transmissions has not been tried.

**Tried.** Holding a refused stream for 1 s and trying again, for 3 s after a restart. The attempts count as demand, so the limit
stayed: 6 of 480 seeds still failed, with fewer requests but after 2 s.

**Test.** `GracefulRestartTest.BacklogOfRestartIsNoOverload` is an expected failure. The tests of the wait itself omit these refusals.
