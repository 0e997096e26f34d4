# A put from Windows reset the modes of existing files

**Found by** an independent, model-run test of a studio's work.

**Symptom.** Files that the `put` reported as unchanged went from 0755, 0600 and 0444 to 0644.

**Cause.** Windows has no modes, and the receiver took its constants for the user's intent.

**Fix.** The request says whether the source has modes. If not, each entry that exists keeps its mode, also when its content is replaced.

**Cost.** One more lookup for each entry of such a `put`.

**Test.** `test_put_keeps_the_modes_of_existing_entries` in `tests/windows`.
