# Commands printed "out of range" while an older daemon ran

**Found by** an independent, model-run test.

**Symptom.** After an upgrade and before the restart, `status`, `doctor` and `ca revoke` failed with only those words.

**Cause.** The reply lacked a key, and the JSON library's exception was printed as it was.

**Fix.** After such an exception the command asks the daemon for its version. If that differs, the error names both and the restart. No command refuses another version in advance, because most replies are compatible.

**Cost.** None.

**Test.** `test_commands_name_a_daemon_of_another_release`.
