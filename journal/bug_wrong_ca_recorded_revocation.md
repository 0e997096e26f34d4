# A refused revocation stayed in the CA of another mesh

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** `ca revoke london` ran on one mesh with the `--dir` of another, and exited with 1. That CA's next office revoked its
own london, with all its homes.

**Cause.** The CA stored the revocation before the daemon checked the signature.

**Fix.** The daemon reports a fingerprint of its CA with the name's state, and the command compares it before it signs. Deleting the
file after the refusal was rejected, because an interrupted command would leave it. A daemon of 0.2.0 reports none.

**Cost.** None.

**Test.** `test_revocation_with_the_ca_of_another_mesh_is_not_recorded`.
