# The first monitoring request ended a daemon that was short of descriptors

**Found by.** The independent, model-run test of operations.

**Symptom.** The daemon exited with `Too many open files`.

**Cause.** Asio opens its own descriptors with the first socket, and nothing caught its exception.

**Fix.** The server logs the error and drops that connection.

**Test.** `test_first_request_at_the_descriptor_limit_does_not_end_the_daemon`.
