# A revocation that was never published prevented `--keep-changes`

**Found by** an independent, model-run test. `ca publish` refused a file from `--out --revoke-homes` and advised a retirement, after which the CA refused to sign with `--keep-changes`.

**Cause.** [The CA's record of a theft](bug_repeated_revocation_erased_a_theft.md) counted whether or not it had reached the mesh.

**Fix.** An explicit `--keep-changes` overrides a record that was only written to a file. That is safe because the mesh decides: a node that holds both revocations adopts nothing. With a daemon, the command
still refuses if the mesh has the first one, and with `--out` it warns. The first one stays in the CA's directory.

**Tests.** `test_refused_revocation_can_be_signed_again_to_keep_the_changes` and `test_published_declaration_of_theft_outranks_a_later_file`.
