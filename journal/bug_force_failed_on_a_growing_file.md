# `--force` failed on a file that kept growing

**Found by** an independent, model-run test. The transfer ended with `conflict` and changed nothing, although that option has no condition.

**Cause.** Whatever the precondition, a commit needed a stable hash of each file that it displaced, and reverted if the displaced file's size or time differed from the validated one.

**Fix.** With `--force`, a file that changes during its hash has no digest, and a displaced file matches by its inode alone. Another inode at that name is still a conflict, because the commit has not seen it.

**Cost.** What a program writes to such a file during the commit is deleted with it, unless the share retains it. File systems without stable inode numbers keep the old rule, and with it the false conflict.

**Test.** `test_force_replaces_a_file_that_keeps_growing`.
