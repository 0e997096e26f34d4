# One damaged `invitations.state` blocked that office's tokens

**Found by** the independent, model-run test of membership. `join` never asked the other signers.

**Cause.** The refusal was final.

**Fix.** It is temporary.

**Cost.** Without another signer, `join` fails after 15 s.

**Test.** `test_other_signers_honour_the_token_of_an_office_with_damaged_invitations`.
