# Commands aborted when stderr could not be written

**Found by.** The independent, model-run tests of operations and of transfers.

**Symptom.** With a full log disk or a closed terminal, a healthy `get` died of SIGABRT at its next progress
line, and so did any command that reported an error. `--help` and `--version` exited with 0 on a full stdout.

**Cause.** `fmt::print` throws on a write error, here on the progress thread, in a destructor and in the last
`catch` block.

**Fix.** The program replaces `stderr` at its start with a stream that discards what it cannot write, which
covers every caller. It ignores SIGPIPE and SIGXFSZ, so those failures are errors too. Help and version output
is checked like any other.

**Cost.** A command whose stdout pipe closes early prints an error and exits with 1, where SIGPIPE ended it
silently.

**Test.** `test_standard_descriptors.py`.
