# Lookups on one connection stayed bulk after a burst or a dip

**Found by** an independent, model-run test of uneven loads, on real daemons.

**Symptom.** Beside eight pulls on 50 Mbit/s, a client sent 90 lookups of 10 KB a second without waiting for the replies. After a burst of 200, or
a dip of 8 s, they took over 10 s instead of 71 ms, and the delay grew by 0.4 s a second.

**Cause.** The backlog made the stream bulk. A pull's share was under its demand, so it was never idle again. A display, pinned or not, had the same fault.

**Fix.** [Trials at large-message priority](catch_up_trials.md).

**Test.** `CatchUpTest` and `CatchUpAfterDipTest`.
