# A failed `nc` waited without limit for a client that only wrote

**Found by** a model-run review of [the reset after a failed download](bug_nc_ended_failed_download_cleanly.md).

**Symptom.** Under inetd, a client that kept writing and left a partial reply unread got no error until 64 MB of its input had
been discarded. 0.2.0 is not affected.

**Cause.** `nc` delays its reset until the reply is acknowledged, and had only the size limit of a forward, not its timeout.

**Fix.** It uses the forward's `DrainTimeout`: a client that still writes after 60 s without reading is reset. As at a forward,
one that sends nothing may read as slowly as it likes.

**Cost.** After 64 MB of discarded input, the reset now also waits for those 60 s.

**Test.** `test_failed_download_stops_waiting_for_a_client_that_only_writes` failed without the fix.
