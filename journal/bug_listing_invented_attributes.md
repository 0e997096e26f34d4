# `ls` reported attributes of entries that it could not inspect

**Found by** an independent, model-run test.

**Symptom.** In a directory of mode 0644, `ls` exited with 0 and gave every entry the type `other` and zeros.

**Cause.** The server sent each entry's error, and the command ignored it.

**Fix.** It prints the listing and the first such error, and exits with 1. That has no other cost.

**Test.** `test_listing_fails_if_it_cannot_inspect_an_entry` fails on 0.3.0.
