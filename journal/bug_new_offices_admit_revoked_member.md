# Offices that had never run made each other ready

**Found by** the independent, model-run test of membership. They served a member that was revoked after
they were issued.

**Cause.** The CA's snapshot counted as an intact disk.

**Fix.** An office reports that it is new until it has caught up, and vouches for nobody meanwhile.

**Cost.** A new mesh needs its first office, or `force-ready`.

**Test.** `test_new_offices_do_not_make_each_other_ready`.
