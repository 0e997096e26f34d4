# One shortage ended all shares and mirrors until a restart

**Found by** an independent, model-run test.

**Symptom.** The first share was added during a shortage of local clients, descriptors or threads. Afterwards no share was served, although every reload exited with 0 and the health was `ok`.

**Cause.** The threads of both servers returned if their connection to the daemon failed, and stayed joinable, so no reload started them again. A mirror whose thread could not start waited for a reload.

**Fix.** Both servers run on a `ServerThread`, which listens again after any failure. The daemon starts a missing thread each second, and the health names it meanwhile. `reload` waits for the first attempt and reports its error.

**Cost.** A reload that adds the first share waits for it, for up to 5 s during a shortage.

**Test.** `test_servers_start_after_a_shortage_of_local_clients`, `test_servers_start_after_a_shortage_of_threads`.
