# After the repair of the only office, its removal dropped group additions without a warning

**Found by** an independent, model-run test of the operator's tools. A home brought back an addition that the restored log lacked. It applied until `ca retire` and `ca revoke`, which neither adopted nor counted it.

**Cause.** Both read only the log. An office recorded the certificates and the policy that members brought, but no addition.

**Fix.** An office records each addition that it holds, at its start and when it gets one.

**Test.** `EnrolmentTest.LogGetsAnAdditionThatOnlyAMemberHasKept`.
