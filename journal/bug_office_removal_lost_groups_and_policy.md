# Removing an office lost confirmed group additions and the policy

**Found by** an independent, model-run test, with `ca retire` and `ca revoke` as the manual describes. Repeating the changes at another office first did not save them.

**Cause.** `ca revoke` counted only homes, and adoption stopped at the revocation. A repeated command returned the first office's signature.

**Fix and cost.** See [the decision](office_removal.md). A repetition at another office signs again, which uses a version.

**Tests.** `test_confirmed_changes.py`.
