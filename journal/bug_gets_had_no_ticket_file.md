# Without a ticket file, an earlier get overwrote a later transfer

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** Three runs of `get FILE ~` on a home exited with 0, and the second one's file remained. On an office that had
once run as root, a get overwrote a later put.

**Cause.** A ticket file that cannot be opened orders nothing. A daemon without shares created none, and a command uses
no cache directory that is inside its destination. The file that root had created was unreadable for the service.

**Fix.** Every daemon creates the file for its socket's group before it answers a client. Daemon and command replace
one that they cannot read.

**Cost.** On a node without shares, different users' gets now take turns too.

**Test.** `test_downloads_into_a_home_directory_take_turns`, `test_daemon_replaces_the_ticket_file_of_another_user`.
