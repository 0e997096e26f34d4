# One office with a full disk made every join take 5 s

**Found by** the independent, model-run test of the operator's tools. Over half of 200 concurrent joins failed, although the
other two offices were a majority.

**Cause.** Each write waited for every office with a link, and polled one that had not saved the entry until the timeout.

**Fix.** Once a majority has saved it, a write neither waits for nor polls an office that has answered. `ca cancel` still needs all.

**Cost.** None.

**Test.** `test_office_that_cannot_save_does_not_delay_joins`.
