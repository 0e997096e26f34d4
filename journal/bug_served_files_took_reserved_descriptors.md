# Served files took the descriptors of commands

**Found by** an independent, model-run test.

**Symptom.** With a low `RLIMIT_NOFILE`, a daemon that served a build of many files dropped connections and answered no command (R1).

**Cause.** Served files could take half of the limit, and connections three quarters or more, each without regard to the other.

**Fix.** Both count against the limit on connections. Served files [take at most half](bug_served_files_took_all_connection_slots.md) of what is left.

**Cost.** `max_socket_count` in the status falls by the number of served files.

**Test.** `test_daemon_that_serves_a_build_answers_at_its_connection_limit`, `test_served_files_leave_the_descriptors_of_open_connections`.
