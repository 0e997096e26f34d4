# `wait_committed(0)` succeeded on a refused stream

**Found by** the independent, model-run test of the connectors, from the code.

**Symptom.** For an empty message, `wait_committed(write_offset)` succeeded although `error` already named the refusal.

**Cause.** The peer's commit offset starts at 0, and a commit takes precedence over a later error.

**Fix.** In both libraries, an error with `peer_may_have_data` false takes precedence.

**Limit.** The call still does not wait for a refusal. No byte lies below offset 0, and neither protocol transmits a commit of 0,
so a wait would block programs that work with 0.2.0. The documentation now says so.

**Tests.** `test_wait_for_offset_zero_reports_a_refusal_but_no_clean_close` and `ClientTest.RefusalIsSafeToRetry` failed without the fix.

The same test noted that an unreferenced Python listener stays open. That is unchanged: 0.2.0 documents a listener as offered
"until close()", and its own tests rely on it.
