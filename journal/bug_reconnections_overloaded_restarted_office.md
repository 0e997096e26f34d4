# Reconnecting homes overloaded a restarted office (partly open)

**Found by** a simulation of 300 homes that make 100 lookups a second at their only office, which has one slow core.

**Symptom.** A graceful restart failed hundreds of requests with `unreachable` or `overloaded`.

**Cause.** A home whose stream waits sends the office a message every 50 ms, to find its next process. It went on after it had found it,
and a new link repeats its hello with every message. That was about half of the datagrams that the office received, while it needed its core
for handshakes. It then refused some, and those homes backed off for longer than their streams could wait.

**Fix.** The messages end once the next process has appeared, unless the link is silent.

| CPU time per datagram; start after the exit | 45 us; 1.8 s | 60 us; 1.8 s | 100 us; 0.1 s | 100 us; 1.8 s | 200 us; 0.1 s |
|---|---|---|---|---|---|
| Failed requests of 3,000 before, mean of three seeds | 313 | 329 | 306 | 397 | 541 |
| The fix | 7 | 98 | 0 | 407 | 649 |
| Tried: no such message to a shared office at all | 6 | 22 | 0 | 398 | 554 |

At 30 us none fails. The last row is not included, because a home whose link has expired then has nothing to poll with.

**What stays open.** In the simulator's model, the handshakes of a link and a session cost as much as 57 datagrams. At 200 us, those of 300 homes
take 3.4 s, and P2 lets a stream wait 3 s. Nearly all of the errors are safe to retry.

**Tests.** `LargeOfficeRestartTest.WaitingHomesDoNotOverloadTheNextProcess` failed without the fix. `RequestsWaitForHandshakesThatTakeSeconds` is an
expected failure.
