# Dead offices held all health checks

A lead of the independent, model-run tests, confirmed in the simulator. With ten nearer offices dead, a stream failed
with `unreachable` although a farther one had been back for 3 s.

**Cause.** A node ran at most eight checks, nearest office first, and the check of a dead one takes 3 s.

**Fix.** The only limit is one check for each peer. A node that has lost all offices now checks them all at once.

**Test.** `AnycastRecoveryTest.DeadOfficesDoNotDelayCheckOfRecoveredOne`.

## Every mark of bad news in `src/anycast`

| Mark | How it ends |
|---|---|
| A peer's state | By a check, which each stream that would use the peer requests: at most 6.4 s apart, or 0.1 s if the stream waits. An unconfirmed report also expires after 10 s if the link is up |
| A check in progress | After 3 s at most |
| A peer that restarts, or recovers | After 3 s, or 0.75-2.25 s |
| An office without a measured route | By a check, as above |
| A hold-down | After at most 32 times its minimum |
| A service that an office's list lacks | With that office's next record |
| A failed request for that list | After 1 s, or 1 min if the office's release has none |
| A suppressed notice | It is retransmitted |
| A failure that an office retransmits | When the failed office answers, or after an hour |
| An office that a monitor has reported or given up | With its next heartbeat |
