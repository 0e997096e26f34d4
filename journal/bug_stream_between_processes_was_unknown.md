# A stream that was sent between two processes got `outcome_unknown`

**Found by** the independent, model-run test of the core, on real daemons.

**Symptom.** A home restarted gracefully within 0.5 s. A member with neither a link nor a session to it opened a stream
meanwhile, which failed and was not safe to retry.

**Cause.** The new process could vouch only for the time since its own start. For all it knew, the old one had accepted the setup.

**Fix.** At a graceful exit, a process seals its setup keys and saves their hints with the digests of all setups that it
accepted (`setups.state`). The next process answers any other setup for those keys with a long unusable duration, so the
opener sends the stream again. The wire format is unchanged, so an opener on 0.2.0 needs no upgrade.

A saved time of exit was the first idea. It would rely on a clock that spans two processes, which a reboot or a time
namespace breaks. The list needs no clock, and stays true on an old or copied disk, because no other process has its keys.

**Cost.** One more file is written at each exit, with 4 bytes for each session of the last 6-15 h. After a crash there is
no list, and the error remains.

**Tests.** `GracefulRestartTest.FirstRelayedRequestWaitsForNextProcessOfHome` (25 timings, up to 2 s) and
`test_stream_sent_between_two_processes_reaches_the_second`. `SetupHistoryTest` and
`RequestThatReachedProcessBeforeGracefulExitIsNotSentToNextOne` check that nothing is delivered twice.
