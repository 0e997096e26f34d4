# The repair of the only office took 4.5 s per revocation

**Found by** the independent, model-run test of the operator's tools, which followed the manual. With 200
revocations, the office would refuse streams for 15 minutes.

**Cause.** `ca publish` waited for the node to become ready, which in the repair follows the last file.

**Fix.** An office that knows no other, and is not ready after its startup, answers as soon as the revocation is on
its disk. The exit code is still 1.

**Test.** `test_repair_of_the_only_office_does_not_wait_for_each_revocation`.
