# An `any:` mirror stayed at an unusable office

**Found by** an independent, model-run test.

**Symptom.** It stayed `current` with an old build while its office's file server hung, and never asked an office that had offered the share later.

**Cause.** A blocked scanner kept its last state, and the list of offices was read once for each stream.

**Fix.** The watch server reports a scanner without file I/O in two sweeps as a problem. The mirror lists the offices at each problem.

**Cost.** A stall of 10 to 15 s makes the mirrors of a named node `failed` until it ends.

**Test.** `test_mirror_leaves_an_office_whose_file_server_stalls` and `test_mirror_finds_an_office_that_offers_the_share_later` fail on 0.3.0.
