# A file of 36 bytes counted as equal to a large one

**Found by** an independent, model-run test of transactions.

**Symptom.** `get` reported a file as unchanged that held only the encoding of its source's Merkle node.

**Cause.** The digests of small and of large files have no domain separation, and the plan compared only digests.

**Fix.** It compares the size too, as the version always has. Separating the digests would have changed every stored version.

**Cost.** None.

**Test.** `test_small_file_with_the_digest_of_a_large_one_is_replaced`.
