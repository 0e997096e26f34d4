# A token failed once its office was retired

**Found by** the independent, model-run test of the operator's tools. It predated the other signer.

**Cause.** `join` asked only the token's addresses.

**Fix.** A retired office answers with the signers' addresses.

**Test.** `test_token_outlasts_the_retirement_of_its_office`.
