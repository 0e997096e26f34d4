# Paused listeners blocked their service at other nodes

**Found by** the independent, model-run review of [the backlog's limits](bug_backlog_froze_other_services.md).

**Symptom.** With 128 MB of closed messages waiting at each of two offices, their sender refused every stream to the same service
at a third, idle office.

**Cause.** The opener counted a service's backlog by its name alone.

**Fix.** An opener refuses only if a stream to that service at that node is in the backlog. An acceptor still refuses every
peer, because they all share its listener.

**Limit.** While the sender's backlog is full, a closed message that a healthy node has acknowledged but not yet accepted makes
the sender refuse further streams to it.

**Test.** `OverloadTest.BacklogAtOnePeerDoesNotRefuseItsServiceAtAnother`.
