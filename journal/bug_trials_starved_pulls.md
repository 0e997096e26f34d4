# Trials of many downloads starved pulls

**Found by** an independent, model-run test of the [trials](catch_up_trials.md), before any release.

**Symptom.** Eight downloads whose clients sent 60 bytes every 50 ms left another home's pull 0.2-0.9 Mbit/s instead of 1.7, for as long as they ran.

**Cause.** Each stream had a wait of its own, so their failed trials followed one another. A stream's bulk rate was also measured during
another's trial, so its share seemed to double afterwards, which ended its wait.

**Fix.** After a failed trial, all streams of the session wait four times its duration. No measurement spans a trial. The pull averages 1.5 Mbit/s.

**Cost.** Pulls still yield for 6 s in every 30. A backlog that could catch up may wait 24 s for each such download of its session.

**Test.** `CatchUpTest.TrialsOfManyDownloadsLeavePullsMostOfTheirShare`.
