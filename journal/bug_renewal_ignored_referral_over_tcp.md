# Without UDP, an expired home never followed a referral

**Found by** an independent, model-run test.

**Symptom.** Its seed did not sign, it had no record of a signer, and it stayed locked out.

**Cause.** TCP ports were guessed only for seeds, or while no office was known.

**Fix.** They are also guessed for the addresses to which a referral has sent the latest renewal request.

**Cost.** A forged referral, which needs the mesh's key, can cause TCP connections to the few addresses that it could already send datagrams to.

**Test.** `test_expired_home_follows_a_referral_without_udp`.
