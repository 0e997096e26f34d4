# `AsyncClient` made its program lose signals

**Found by** the independent, model-run test of the connectors. Release 0.2.0 did not have it.

**Symptom.** If about 280 waiting calls became ready in one iteration of the event loop, a SIGTERM at that time never ran its handler.

**Cause.** The library's threads woke each call with `call_soon_threadsafe`. That writes to the socket that also carries the
loop's signals, which holds 278 writes.

**Fix.** They wake the loop through a pipe of their own.

**Cost.** Two descriptors for each event loop, until that loop is closed.

**Test.** `test_many_ready_calls_do_not_displace_a_signal_of_the_event_loop` failed without the fix. A model-run review found that a kept
exception held the pipe open (`test_kept_errors_hold_no_descriptors_of_closed_event_loops`).
