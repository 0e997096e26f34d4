# An asyncio read loop stalled all other tasks

**Found by.** The independent, model-run test of the clients.

**Symptom.** While one task processed a download more slowly than it arrived, another task's lookups took 9.4 s.

**Cause.** A call whose result was ready never suspended, and the library's own thread kept refilling the buffer.
Cancellation could not interrupt such a loop either.

**Fix.** Every call that can wait, and `connect`, yields once before its operation, so a cancellation there loses
nothing. The slowest lookup of the original case takes 0.12 s.

**Cost.** One more iteration of the event loop per call, and per 128 KiB of a `write`.

**Test.** `test_asyncio_call_that_need_not_wait_yields_before_it_takes_effect`.
