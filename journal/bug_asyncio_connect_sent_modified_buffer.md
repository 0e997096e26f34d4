# asyncio's `connect` sent a buffer that another task had modified

**Found by** a model-run review of [the fix that lets other tasks run](bug_asyncio_loop_starved_other_tasks.md).

**Symptom.** If tasks shared one `bytearray` as `early_data`, a stream could carry another task's bytes. 0.2.0 is not affected.

**Cause.** `connect` yielded to the event loop before it copied the data.

**Fix.** It copies first. `write` copies each part before it yields, and `listen` and `call` encode their arguments first.

**Cost.** One more copy of at most 128 KiB.

**Test.** `test_asyncio_call_copies_its_data_before_it_yields` failed for `connect`.
