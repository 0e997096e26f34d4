# A copied state directory left the private keys readable

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** An office's state directory was carried on an exFAT drive. Every user in the group `vantage` could then read the office's
key and its intermediate key.

**Cause.** `identity.key` got mode 0600 only when it was written, and such a drive stores no modes.

**Fix.** At its start, the daemon removes the group's and others' permissions. It leaves a file whose owner is not that of the
directory: an independent, model-run review showed that a run by root otherwise locks the service out. Such a file is
logged if its mode lets all users read it.
The CA's commands do not change the modes of a copied CA directory, which belongs on a machine of its own.

**Test.** `tests/process/test_key_permissions.py`.
