# An office that crashed after its commit served no mirror of a part of its copy

**Found by** an independent, model-run test, before the release.

**Symptom.** An office that mirrors a whole share was killed between its commit and its record. While the origin was down, mirrors of `latest` failed with `has yet to compare its copy`.

**Cause.** The scanner compared the pending update's identity, which is that of the whole share, with the identity of the inner path.

**Fix.** It hashes the whole copy, and passes the update on if the versions are equal.

**Cost.** One scan of the copy for each watched path in that state. A copy with extra or excluded files has another version, and still waits for its source.

**Test.** `test_office_that_crashed_before_its_record_passes_on_a_part_of_its_copy`.
