# Thousands of waiting streams to `SERVICE.any` stalled their opener

**Found by** an independent, model-run test on real daemons. Release 0.3.0 has it too.

**Symptom.** With 40 offices and 16,384 streams to a service that none offers, an exchange on an open stream took up to 1.4 s. The waiting streams sometimes got `unreachable` instead of `unknown_service`.

**Cause.** Every 50 ms, the dispatcher selected an office for each waiting stream, and a selection visits every office several times. One pass took longer than that interval, so each turn of the event loop had one.

**Fix.** A pass visits the streams from the oldest. Once 64 to one service have been left waiting, it skips the others to that service until their timeout. A younger stream needs newer confirmations, so it could not have left sooner.
Streams with a refusal, and those that wait for a restart, have state of their own and are never skipped.

**Limit.** Thousands of streams to different names are still visited one by one.

**Test.** `StreamDispatcherTest.PollsOnlyTheOldestOfManyWaitingStreams` counts the selections.
