# A damaged storage record was replaced without a word

**Found by** an independent, model-run test. `doctor` succeeded, although the manual says that a damaged state file is named and never overwritten.

**Cause.** A file without its trailer counted as a restored one, and the probe of the share never read it.

**Fix.** The file stays, and the health, the log and `doctor` name it. Meanwhile the share has the new ID that it would have stored, so its mirrors keep updating and delete nothing until they have matched it.
Failing the mirrors instead would protect nothing more. A changed bit in the random number remains undetected, and has the safe effect of a restore.

**Test.** `test_damaged_storage_record_is_named_and_not_overwritten`.
