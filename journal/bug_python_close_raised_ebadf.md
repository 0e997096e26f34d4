# Client.close() raised EBADF after a successful request

**Found by.** The independent, model-run test of clients and connectors.

**Symptom.** With both threads delayed by a trace function, 20 of 20 closes raised `OSError`.

**Cause.** The I/O thread closed the socket without the lock, before `close` shut it down.

**Fix.** The I/O thread closes its descriptors under the lock.

**Test.** `test_close_succeeds_if_the_io_thread_ends_first`.
