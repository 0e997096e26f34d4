# A lone file without its owner's read permission could not be received

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** An ordinary user's get of a file of mode 0044 always fails with "Permission denied".

**Cause.** The receiver applied the mode, and then reopened the file to sync and verify it.

**Fix.** Those opens add the permission for their duration. That also covers trees on file systems that need a sync of each file.

**Test.** `test_lone_file_needs_no_read_permission_for_its_owner`.
