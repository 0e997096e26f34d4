# A case-insensitive destination lost protected files

**Found by** the independent, model-run test of transfers.

**Symptom.** On exFAT, an excluded file was overwritten, and `--delete` emptied a directory that had failed.

**Cause.** Patterns saw only the source's spelling, and a colliding directory left no record.

**Fix.** Patterns and the locks of lone files ignore case there, and no extra entry below a collision is
deleted.

**Cost.** A source entry that matches a pattern only by ignoring case fails.

**Test.** `test_excluded_path_is_kept_if_the_source_spells_it_differently`,
`test_delete_keeps_the_content_of_a_directory_whose_name_collides`.
