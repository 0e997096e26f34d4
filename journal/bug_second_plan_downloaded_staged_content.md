# A `get` that moved to peers downloaded content that it had

**Found by** an independent, model-run test.

**Symptom.** A `get` that began alone and moved to peers could download a file although it had already received an equal one (T9).

**Cause.** Each plan found duplicates only among its missing files. A file that the first plan had completed was no longer one of them.

**Fix.** A plan also copies from the staged files that the previous plan of the same command lacked. If such a copy fails, the next plan downloads the chunk. A new command still does not copy from the files of a killed one.

**Test.** `test_readers_serve_each_other_while_they_download`, in the runs in which the first file is complete when the others join.
