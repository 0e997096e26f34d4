# An expired office kept the remaining one from becoming ready

**Found by** the independent, model-run test of the operator's tools. The remaining office restarted within three minutes of the
expiry, and refused streams until its next restart.

**Cause.** A home counted the expired record until its periodic cleanup, and an office that is not ready keeps the highest
count that it has heard.

**Fix.** The count leaves out expired records. Letting a home lower its count was rejected, because another may have reported the same
number for an office that does exist. Homes of 0.2.0 still count them.

**Cost.** None.

**Test.** `test_remaining_office_restarts_while_a_home_holds_an_expired_office`.
