# A working relay was never tried

Found by the independent, model-run test of histories. Streams failed for 600 s after three similar routes
had.

**Cause.** Failed routes kept their part of the candidate quotas, and a race took one home.

**Fix.** Failed routes take no quota, and later races try every relay, on up to 11 circuits. Its cost was not
measured.

**Test.** `HomeRelayRecoveryTest`.
