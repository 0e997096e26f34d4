# One name of over 255 bytes failed a whole tree

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** `get`, `put` and `ls` of a directory on exFAT report a protocol violation if a name has 90 Japanese characters.

**Cause.** The sender listed a name that the decoder rejects.

**Fix.** It lists a shortened name with a digest, in a transfer as an entry that cannot be sent. `--delete` keeps the long name.

**Test.** `test_name_that_is_too_long_fails_only_its_entry`.
