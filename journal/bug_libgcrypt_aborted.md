# libgcrypt aborted in FIPS mode and at the descriptor limit

**Found by** the independent, model-run test of field conditions.

**Symptom.** The daemon aborted at its first packet on a FIPS host. `get` aborted if its first hash found no
free descriptor.

**Cause.** In FIPS mode libgcrypt does not encrypt with the caller's nonce. It also reads files when it
initializes, which was lazy.

**Fix.** libsodium seals packets in FIPS mode, and libgcrypt initializes before `main`. This does not make
Vantage FIPS-compliant.

**Cost.** A FIPS host needs a CPU for which libsodium has AES-GCM; otherwise `run` exits with 2.

**Test.** `test_node_in_fips_mode_works_with_other_nodes`,
`test_command_at_its_descriptor_limit_reports_only_that`.
