# The access log recorded a denied transfer as `ok`

**Found by** an independent, model-run test.

**Symptom.** A `get`, `put` or `ls` that an allow list refused had `result=ok accepted=true`, and `connection_failures.denied` stayed 0. So had every other failed transfer, and a refused mirror.

**Cause.** The servers of shares and mirrors send their error as a message and close the stream cleanly. The log saw only the stream.

**Fix.** Before a server sends an error, it tells its daemon with the frame `ACCESS_ERROR`. That replaces the stream's result in the log. [Why there](health_of_services.md#the-result-of-a-transfer).

**Cost.** One local frame and one method of the C++ library. Nothing on the network.

**Test.** `test_access_log_has_the_result_of_a_transfer`, `test_denied_mirror_is_logged_as_denied`.
