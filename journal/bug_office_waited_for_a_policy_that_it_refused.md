# An office waited for a policy that it refused from a home

**Found by** an independent, model-run test of the operator's tools. An office that reached the others only through a home that does not relay never became ready. Release 0.3.0 did.

**Cause.** An office needs the policy of its witness. That one's signer was revoked, and a home cannot introduce such a policy, because a thief could have signed it.

**Fix.** A node takes it from a home if an unrevoked office has reported the same version and fingerprint.

**Test.** `PolicyTest.TakesFromAHomeTheRevokedSignersPolicyThatAnOfficeHasReported`.
