# Open: two copies of the only office do not report the clone

**Found by** the independent, model-run test of the operator's tools. Both reported `ok`, and they split
the requests.

**Cause.** Only another office returns a clone's record.

**Fix.** None yet. A copy of the files refuses streams until three homes or `force-ready` make it ready,
but neither machine reports the other.

**Test.** `test_cloned_only_office_is_reported`, expected to fail.
