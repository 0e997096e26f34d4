# Closing a Python listener in a signal handler deadlocked

**Found by.** The independent, model-run test of clients and connectors.

**Symptom.** 28 of 36 servers hung after SIGTERM, with their streams open.

**Cause.** The handler ran while its own thread held the client's lock.

**Fix.** The application's threads [hold no lock](bug_python_interrupt_repeated_data.md), so a handler may
make any call. A finalizer that runs on one of the library's threads queues its `close` or `reset` without
waiting.

**Test.** `test_handler_may_close_a_stream_during_a_write`, `test_handler_may_read_during_a_read` and
`test_finalizer_on_a_library_thread_may_close_a_stream`.
