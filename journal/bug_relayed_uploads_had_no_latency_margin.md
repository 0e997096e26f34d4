# Accepted uploads through a relay sometimes exceeded 1.5 times their floor

**Found by** `UploadOverloadTest.SixfoldOverloadIsBoundedAndThenServedQuickly`, which failed after unrelated changes.

**Symptom.** In a sixfold overload, the p99 of accepted uploads was 121-147 ms in 20 runs, against a limit of 147.

**Cause.** The tail consists of chance clusters, whose uploads a relay serves in turn, so that all of them finish late. The admission
limit gave a wait in a relay too little weight for that.

**Fix.** That weight is 1.9 instead of 1.5. The p99 of the same runs is 123-135 ms. A cluster in the first round of gaps, before the
limit adapts, still gave 158 ms in one of 12 further runs with weights of 1.5 and 2.2.

**Cost.** The overloaded downlink serves 0.58 of its raw rate instead of 0.60.
