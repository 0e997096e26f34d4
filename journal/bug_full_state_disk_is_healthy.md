# An office that can store nothing reports good health

**Found by.** The independent, model-run test of the operator's tools.

**Symptom.** `ca invite` and `ca revoke` fail, while health is `ok`.

**Cause.** Write errors of the state store are only logged.

**Fix.** Open; not attempted.

**Test.** `test_full_state_disk_shows_in_health`, an expected failure.
