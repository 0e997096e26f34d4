# An office offered a mirror that it had not filled

**Found by** an independent, model-run test.

**Symptom.** During an office's first update, `get --delete` from it exited with 0 and deleted the reader's builds.

**Cause.** The mirror marked its empty directory once, at its start. A missing or unwritable directory got no mark.

**Fix.** The mark is gone. A share compares each request with the configured mirrors, and offers one only if a record
says that an update has filled it, and its copy has not been emptied since. The default is therefore to refuse, and no
write has to win a race.

**Cost.** An office that has lost its `state_dir` offers its copy only after it has compared that with the source.

**Test.** `test_share_offers_a_mirror_only_while_it_is_filled` fails on 0.3.0.
