# Ctrl-C made the Python client send data twice

**Found by.** The independent, model-run test of clients and connectors.

**Symptom.** After one SIGINT, a record arrived twice in 60 of 150 runs. The receiver's offsets were then
ahead of `write_offset`, so `wait_committed` confirmed data that nobody had saved.

**Cause.** Python runs a signal handler as soon as `send()` returns. Its exception skipped the removal of the
sent bytes from the output. Every other update of two fields had the same window, in both clients.

**Fix.** The application's threads no longer hold a lock or change protocol state. A call puts a non-blocking
operation into a `SimpleQueue`, which is atomic, and a worker thread runs it. Handlers run only on the main
thread, so an operation either runs to its end or was never queued. `write_offset` passes through the same
queue, and is therefore exact after an interrupt. The asyncio client uses the same two threads, because a
handler can also raise inside an event loop's callback.

Two other designs were considered and not built. Failing the connection on any foreign exception ends every
other thread's streams, and a second signal can interrupt the cleanup. Masking signals does not work, because
another thread then takes the signal and Python still runs the handler.

**Cost.** Two threads per client, and a thread switch per call. In three alternating runs on a shared machine,
against one daemon: a 100-byte `write` took 39-63 µs instead of 5-6; an echo 159-239 µs instead of 99-119, and
with asyncio 313-696 instead of 90-110; one stream read 231-564 MB/s instead of 492-780.

**Test.** `test_python_interrupts.py` raises at every line of each call on an open client, stream or listener,
blocking and asyncio, and sends real signals. The C++ library has no asynchronous exceptions; it shared the
mistakes with `fork` and with argument errors.
