# A graceful restart of a home failed its put

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** If another put waited, it started at once, and the first could not continue.

**Cause.** A stopping daemon reset its streams with the reason of an application that has exited, and the server
took every reset for a killed command.

**Fix.** A stopping daemon gives its own reason. The server reserves the put's position after such a reset, and after
any reset from 0.2.0.

**Cost.** After a killed put of 0.2.0, later puts to its path wait 10 s.

**Test.** `test_put_keeps_its_turn_across_a_graceful_restart_of_its_home`.
