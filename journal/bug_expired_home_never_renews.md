# An expired home never renewed if its seeds did not sign

**Found by** the independent, model-run test of membership. The signer was up.

**Cause.** Without a link it learned no record.

**Fix.** An office that does not sign answers with the signers' addresses.

**Test.** `test_expired_home_finds_a_signer_that_is_not_its_seed`.
