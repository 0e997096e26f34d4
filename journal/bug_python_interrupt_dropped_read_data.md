# Ctrl-C in Python's read() dropped bytes that a commit then confirmed

**Found by.** The independent, model-run test of clients and connectors.

**Symptom.** In 16 of 200 interrupts, `commit(read_offset)` confirmed bytes that `read` had never returned.

**Cause.** `read` advanced `read_offset` and then made a system call before it returned.

**Fix.** The worker thread only peeks. The caller advances `read_offset` as its last step, with no call or
backward jump before the return, which are the only places where CPython runs a handler. A trace function that
raises there undoes the step. Undoing a complete read in an `except` block would not suffice: a handler that
itself commits would see the advanced offset. An exception in the application's own code after the return is
beyond the library, and the manual says what to commit then.

**Cost.** See [bug_python_interrupt_repeated_data.md](bug_python_interrupt_repeated_data.md).

**Test.** `test_interrupted_read_consumes_nothing` and `test_real_signals_neither_duplicate_nor_drop_bytes`.
