# A support bundle held a usable token

**Found by** an independent, model-run test, with a token in a comment of the policy.

**Cause.** Only the configuration's text was redacted.

**Fix.** The encoder of every JSON report that leaves a node redacts tokens, and so does the health report. `policy check` and `apply` refuse a document with a token, because every member can read it.

**Cost.** A token in a policy that 0.3.0 applied is still on every member: cancel it.

**Tests.** `test_policy_with_a_token_is_refused`, `test_support_bundle_omits_the_token_in_a_policy_of_0_3_0`.
