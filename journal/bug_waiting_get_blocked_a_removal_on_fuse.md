# A `get` on FUSE failed to remove its directory while another waited for it

**Found by** one failure of `test_get_that_waits_below_a_new_tree_on_fuse_replaces_its_file`. The files were complete, but the command exited with 1: `Directory not empty`.

**Cause,** inferred. The waiting command had the record open as it was deleted, so FUSE kept it under another name.

**Fix.** On such a volume the removal is repeated for up to 1.3 s, as on Windows.

**Test.** `test_get_on_fuse_removes_its_directory_after_a_reader_has_left`, which holds a file open itself.
