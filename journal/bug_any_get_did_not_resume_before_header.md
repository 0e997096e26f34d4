# `get any:` did not resume while its office was hashing

**Found by** an independent, model-run test.

**Symptom.** It exited with 1 if its daemon restarted before the header, although data was arriving.

**Cause.** Only a pinned version permitted a retry.

**Fix.** An office's `ACCEPT` permits it, as with a named node. That has no cost.

**Test.** `test_get_from_any_office_resumes_while_that_is_still_hashing` fails on 0.3.0.
