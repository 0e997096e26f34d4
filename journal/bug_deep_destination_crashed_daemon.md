# A very deep directory in the destination crashed the daemon

**Found by** an independent, model-run test of transactions.

**Symptom.** A `put` into a tree with an unrelated directory of 12,000 levels ended the daemon with SIGSEGV.

**Cause.** The walks of a destination recursed without a bound.

**Fix.** They end at 2,000 levels, which no path of 4,000 bytes exceeds. A transfer that would delete something deeper fails and changes nothing. The source's bound of 128 would
have made trees undeletable that members can build with several puts.

**Cost.** None.

**Test.** `test_very_deep_directory_in_the_destination_is_kept`.
