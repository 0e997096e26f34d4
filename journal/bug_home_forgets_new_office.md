# A home forgot a new office at a restart

**Found by** the independent, model-run test of membership and that of operations. With its seed gone it
could not rejoin.

**Cause.** Records were saved at most every 5 minutes.

**Fix.** They are also saved 3 s after a new office appears, and at exit.

**Test.** `test_home_remembers_a_new_office_across_a_restart`.
