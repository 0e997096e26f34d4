# `ca invite` succeeded at a new office that had reached no other

**Found by** the independent, model-run test of the operator's tools. The token was at one of four offices.

**Cause.** The ledger of a new office counts no other, so that office was its own majority. So was one with a lost ledger.

**Fix.** Such an office must first be ready, and know as many offices as its peers. Requiring every signer to vote first would refuse
invitations for seconds after each restart.

**Cost.** After a restore, the only office creates tokens only after `force-ready`.

**Test.** `test_new_office_that_has_reached_no_other_creates_no_token`.
