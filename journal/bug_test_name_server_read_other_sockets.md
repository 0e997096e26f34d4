# The tests' name server read a later test's socket

**Found by** a run of `.ci/run`, in which `test_partial_data_that_missed_the_disk_is_sent_again` timed out while the name server's thread
failed on data that was no DNS query.

**Cause.** Closing the server's socket did not end its blocked `recvfrom()`. Presumably a signal restarted that call, on a descriptor
number that the later test had reused.

**Fix.** `NameServer.close()` ends the thread before it closes the socket. No test's limits changed.
