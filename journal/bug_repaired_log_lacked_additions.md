# After the repair of the only office, its removal dropped group additions without a warning

**Found by** an independent, model-run test of the operator's tools. A home brought back an addition that the restored log lacked. It applied until `ca retire` and `ca revoke`, which neither adopted nor counted it.

**Cause.** Both read only the log. An office recorded the certificates and the policy that members brought, but no addition.

**Fix.** An office records each addition of its own that it holds, at its start and when it gets one.

The first version recorded every office's. Another such test replaced the only office, which then adopted a member's old addition with a version above that of the removal that another home brought later.

**Test.** `EnrolmentTest.LogGetsOnlyItsOfficesAdditionsFromMembers`.
