# An argument error said that a retry was safe

**Found by.** The independent, model-run test of relays.

**Symptom.** `read(0)` after a successful `wait_committed` gave `peer_may_have_data=False`, and a client that
trusted the flag ran its request three times.

**Cause.** An empty read and a commit beyond the read offset used the flag's default, in both libraries.

**Fix.** One function in each library makes the argument errors of an existing stream, and sets the flag.

**Test.** `test_argument_error_of_an_open_stream_is_not_safe_to_retry`, and the C++ case of the same name.
