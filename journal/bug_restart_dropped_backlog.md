# A graceful restart dropped the messages in a listener's backlog

**Found by** the independent, model-run test of the core.

**Symptom.** 20 closed messages waited for `accept` when their receiver restarted. None arrived, although their sender still held them.

**Cause.** The stopping daemon refused its backlogs with `connection_refused`. Only `peer_restarted` makes an opener wait.

**Fix.** Once a node has stopped serving, every refusal but a denial is sent as `peer_restarted`. The opener's wait for the
restart then counts from that refusal, not from the open.

A second model-run test found that ten senders then overloaded the next process, and refused 34-59% of their own messages.
A closed stream that has waited for a restart is now retried after `overloaded`, for up to 60 s.

**Cost.** If no process follows, the error is `unreachable`, 2.9 s later. New streams can be refused while a backlog is resent.

**Tests.** `PeerRestartTest.BacklogOfStoppingProcessWaitsForTheNextOne` and `ReturnedBacklogThatOverloadsTheNextProcessLosesNoMessage`
failed without the fix.
