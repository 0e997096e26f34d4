# `vantage nc` ended a failed download cleanly on a TCP stdout

**Found by.** The independent, model-run test of the connectors.

**Symptom.** Under inetd, the client read an end of file after a reply that the server had reset.

**Cause.** `nc` reported the failure only by its exit code, and its exit closed the socket in an orderly way.

**Fix.** A TCP stdout has a linger time of zero from the start until the download ends cleanly, so a killed `nc` resets
it too. After a failure, `nc` first waits until the data that it has written is acknowledged, as a forward does.

**Cost.** After a failure, a caller that shares the socket also ends it with a reset.

**Test.** `test_tcp_stdout_ends_cleanly_only_if_the_download_does`.
