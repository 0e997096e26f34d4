# A lone file went inside an uncommitted tree

**Found by** an independent, model-run test of transactions.

**Symptom.** After an interrupted `put` of a directory to `result`, `put --if-absent a.zip` to that path exited with 0 and stored `result/a.zip`.

**Cause.** The choice between "inside" and "becomes" took a placeholder for a directory.

**Fix.** It counts as absent there too. The transfer fails and names the unfinished one, because replacing the placeholder would end an upload that may still resume.

**Cost.** None.

**Test.** `test_file_does_not_go_inside_an_uncommitted_tree`.
