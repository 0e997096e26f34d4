# A second daemon took over a running one's socket

**Found by.** The independent, model-run test of operations.

**Symptom.** With one `socket` in two configurations, commands for the first node acted as the second, whose
exit then removed the socket.

**Cause.** The daemon replaced any existing socket. Its lock covered only the state directory.

**Fix.** The daemon holds a lock on `SOCKET.lock` for its lifetime, which also orders simultaneous starts. It
replaces a socket only if nothing listens there, since release 0.2.0 and other programs hold no lock.

**Cost.** One empty file beside the socket.

**Test.** `test_second_daemon_cannot_take_the_socket_of_a_running_one`.
