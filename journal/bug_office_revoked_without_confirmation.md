# `ca revoke OFFICE` revoked homes without `--revoke-homes`

**Found by** the independent, model-run test of membership. It counted no home if the office had enrolled
one while cut off, or if two offices had signed one request.

**Cause.** A join could be stored at one office only, any single ledger was trusted, and the ledger kept
one of two certificates for a request.

**Fix.** Joins follow [the quorum rule](office_quorum.md), and the count needs half of the offices, and
the signer itself unless it is retired. The ledger keeps each signer's certificate, and the home's record
decides which one it holds. A retired office that does not answer may still hide a renewal that it signed
while cut off, if that home has not run since.

**Cost.** A signing office that is down must be retired first, or revoked with the flag. A home that is
offline may be counted for an office whose certificate it did not take.

**Test.** `test_signer_that_does_not_answer_has_an_unknown_number_of_homes`,
`RequestThatTwoOfficesSignIsOneUseAndDependsOnBoth`.
