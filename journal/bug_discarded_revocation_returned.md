# A restart revived an unpublished revocation that a new office had discarded

**Found by** a run of the test suite on a loaded machine. The office stopped 56 ms after its start, and a later `force-ready` published the revocation.

**Cause.** The office recorded that it had been ready only after it had seen the save of its revocations complete.

**Fix.** It waits for that save only if it holds one of the offline revocations.

**Cost.** None. A crash before the record is on disk still leaves a new office.

**Test.** `test_new_office_does_not_spread_an_unpublished_revocation_of_a_home[False]`.
