# A deleted build was sent as an empty tree

**Found by** two independent, model-run tests.

**Symptom.** A publisher moved `latest` and deleted the previous build. A `get --delete` that was queued behind another
reader's scan exited with 0 and emptied its copy. So did mirrors, and a waiting `put --delete`. A retry before the header
installed a half-written tree, if the publisher had reused the directory.

**Cause.** The source was opened at once and scanned later, and a deleted directory lists as empty. A retry kept the
resolved path before it had a version to compare.

**Fix.** [A scan checks its location](absence_is_not_deletion.md), and a `get` that fails that check starts again. The
path is pinned together with the version. A source without files deletes only with `--allow-empty-source`.

**Cost.** One more walk of the metadata for each scan. Emptying a tree on purpose needs the option.

**Tests.** `test_queued_get_does_not_copy_a_build_that_was_deleted`,
`test_waiting_put_sends_a_replaced_build_only_if_it_is_whole`, `test_source_without_files_deletes_only_with_consent`
and `test_retry_before_the_version_is_known_follows_the_symlink_again` fail on 0.3.0.
