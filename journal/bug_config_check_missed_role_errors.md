# `config check` and `doctor` accepted a file that `run` refuses

**Found by** an independent, model-run test.

**Symptom.** A home's file with `listen_tcp` or `hostnames` was "valid", and the daemon then exited with 2.

**Cause.** Only the daemon compared the file with the role of its certificate.

**Fix.** Both commands do, with the role from the identity or, if that is unreadable, from the running daemon.

**Cost.** None. A user who has neither still gets no check of the role.

**Test.** `test_checks_refuse_what_the_role_forbids`.
