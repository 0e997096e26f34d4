# A missing share hid and expired the history in its backup

**Found by** an independent, model-run test.

**Symptom.** A share offered a copy of another, with a longer period. When the original's directory disappeared, the copy's history was hidden, and then deleted by the shorter period. An unrelated missing share also kept the data of 0.3.0 from being freed.

**Cause.** A share whose directory could not be inspected counted as containing everything, with the rights of an owner.

**Fix.** It only lengthens a period, and hides nothing. It counts only for the records that name it, or if its path overlaps the share that asks.

**Cost.** None measured.

**Test.** `test_missing_share_neither_hides_nor_expires_its_backup`, `test_missing_share_elsewhere_holds_no_data_of_release_0_3_0`.
