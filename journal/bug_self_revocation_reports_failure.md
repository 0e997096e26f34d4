# `ca revoke NAME` on NAME reported a false failure

**Found by** the independent, model-run test of membership. It named offices that had stored the
revocation.

**Cause.** An office closes the session of a revoked node before it can confirm.

**Fix.** The command refuses before it signs, with exit code 2. A confirmation would need an office to
keep serving a member that it knows to be revoked.

**Cost.** Run it on another member.

**Test.** `test_node_does_not_revoke_itself`.
