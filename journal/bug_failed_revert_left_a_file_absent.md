# A failed revert left a replaced file absent

**Found by** an independent, model-run test.

**Symptom.** Under a changing descriptor limit, 1 of 1,285 puts left neither the old nor the new file in a tree, which was marked as incomplete. The old content was retained.

**Cause.** A revert renamed the new file out, opened the stage, and renamed the old file back. The open could fail.

**Fix.** It opens the stage first. The renames need no descriptor.

**What remains.** A revert still takes two renames, so the file is absent for an instant, and after a crash or a disk error between them until the transfer is repeated. Reverting by an exchange was not tried.

**Test.** `ShortageTest.ReplacedFileIsPresentBetweenTheAttempts`.
