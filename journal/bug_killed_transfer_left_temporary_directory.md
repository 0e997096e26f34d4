# A killed transfer left a temporary directory for ever

**Found by** the independent, model-run fault campaign, which saw one in 21 of 610 copies.

**Symptom.** A tree keeps `.vantage-partial-*.new`, even after `--delete`. It holds no file data, and is neither listed nor sent.

**Cause.** A staging directory has this name just after its creation and just before its deletion. No later transfer looked for it.

**Fix.** A tree's commit deletes those in it that are a minute old. A younger one may belong to a transfer that is about to find the lock.
One beside a lone file or a new root stays until a tree around it is received, because finding it would take a listing of that
directory in every transfer.

**Test.** `test_transfer_deletes_only_the_old_temporary_directories_of_a_crash`.
