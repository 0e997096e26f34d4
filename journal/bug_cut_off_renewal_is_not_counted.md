# `ca revoke` does not count a home that a retired office renewed while cut off

**Found by** an independent, model-run test; 0.3.0 has it. **Open.** The home is revoked without `--revoke-homes`.

**Cause.** A renewal needs no vote, so only the lost office and the home know it. Nothing records whether an office has answered since its retirement.

**Not chosen.** Calling the number unknown for every silent office would refuse the manual's procedure whenever the retired office is already off. `ca revoke` warns instead.

**Test.** `test_revocation_needs_confirmation_if_a_retired_office_renewed_a_home_alone`, an expected failure.

**A narrower rule, not built.** Only a home whose last known certificate is due for renewal can be affected, so the command could count those, from the log and from the CA's directory. But a large mesh always has one that is switched off,
so this would again refuse whenever the retired office is down, unless something recorded that it has answered since its retirement. The gain is a confirmation in place of the warning.
