# `--delete` removed the old copy of a file that it could not read

**Found by** an independent, model-run test, from a documented limit.

**Symptom.** A directory was renamed at the office, whose disk then failed to read its file. `get --delete` reported that
entry, and deleted the last readable copy under the old name.

**Cause.** Only the failed entry's own path was protected.

**Fix.** After any read error, each deletion fails too, and marks its directory as incomplete. rsync also skips them.

**Cost.** A source with a permanently unreadable entry deletes nothing until that entry is excluded.

**Test.** `test_unreadable_source_entry_blocks_every_deletion` fails on 0.3.0.
