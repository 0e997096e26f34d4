# An idle stream stayed open at its acceptor for 11 minutes on a working route

**Found by** an independent, model-run test.

| Report | Symptom | Cause |
|---|---|---|
| streams-2 | The opener ended the stream during an outage of over 10 s | It closed the session with the reset unsent, and the dormant acceptor sent nothing |
| streams-1 | The opener restarted, and the acceptor was a home | A home need not hold its opener's record, which is how an office sees the restart |

**Fix.** An opener keeps a session that owes a reset, as if it had an idle stream. A home whose accepted streams are stalled sends a stall notice about every 8 s,
also if they are idle. An opener that gets a notice and has no session makes one call, and that session replaces the old one.

Notices from offices too would have covered both reports with one rule. They were rejected, because an office can have thousands of dormant sessions
of suspended homes, and each notice goes to five other offices. Fetching the opener's record at each accept would add a lookup to every source of a release.

**Cost.** After its peer has failed, a session whose streams have all failed looks for a route about every 8 s for 11 minutes, as one with an idle stream does.

**Test.** `IdleStreamTest.AcceptorLearnsOfAnEndDuringALongOutage`, `IdleStreamTest.HomeLearnsOfItsOpenersRestart`.

## Two more ways to forget the reset

A later independent, model-run test found them.

| Trigger | Cause | Fix | Test in `IdleStreamTest` |
|---|---|---|---|
| A new stream after 120 s of the outage | It ended the session as expired, although that owed a reset | Only a session that owes nothing expires there | `AcceptorLearnsOfAnEndAfterAFailedAttemptToReconnect` |
| The opener has a shorter `stall_timeout_s` than the acceptor | It kept the debt for its own idle timeout | It keeps it for 11 minutes at least | `AcceptorLearnsOfAnEndAtTheShorterTimeoutOfItsOpener` |
