# No failed voter was replaced while the first voter could not read its log

**Found by** an independent, model-run test, with seven offices and an idle log.

**Cause.** Only the first voter with a link proposed a change of the voters.

**Fix.** After 6 s any voter submits a batch, which moves on to the next coordinator if the first refuses it.

**Cost.** A voter that sees other links than the coordinator causes an empty entry every two minutes. A voter with an unreadable log still counts as up until it is repaired or stopped.

**Test.** `FailedVoterIsReplacedWhileTheFirstCannotReadItsLog`.
