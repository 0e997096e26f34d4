# The removal of an office reset connections that depended on its additions

**Found by** an independent, model-run test of the operator's tools, without a fault. With 305 additions, 4 or 5 of 15 connections to homes ended with a false `denied`.

**Cause.** `ca revoke` waited until the offices had the adoptions. They flood up to 16 at once, and leave more to the digest, so the flooded revocation reached homes first.

**Fix.** An office reports for 10 s, the promised time for a change to spread, that it has not flooded some changes. `ca retire` and `ca revoke` wait for that too. Flooding all of them would send each of
thousands of changes over every link.

**Cost.** The removal of an office with over 16 additions takes 10 s longer.

**Test.** `test_removal_waits_until_many_adoptions_have_spread`.
