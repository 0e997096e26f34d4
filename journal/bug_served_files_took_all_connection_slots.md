# Served files took all remaining connection slots

**Found by** an independent, model-run test of 1042769a.

**Symptom.** At `RLIMIT_NOFILE=1024`, after one `get` of 600 files, a daemon with 260 connections refused every new one. An idle office with `listen_tcp` accepted only 64.

**Cause.** Served files could take every free slot, and their own limit was half of all descriptors, not of the part for connections.

**Fix.** All served files together take at most half of the slots that connections do not use when a version is added.
Evicting a version for a connection would use the limit fully, but a burst of connections would then delete the records of served versions.

**Cost.** At a limit of 1,024, a daemon serves at most 384 files instead of 512, or 288 with `listen_tcp`.

**Test.** `test_served_files_leave_descriptors_for_new_connections`.
