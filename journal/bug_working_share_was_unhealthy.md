# A working share failed the health

**Found by.** An independent, model-run test.

**Symptom.** Every `put` succeeded while `doctor` failed, if the only writable directory was two levels down, or if the file system was a ramfs.

**Cause.** The probe looked one level down, and took a file system without sizes for a full one.

**Fix.** The probe fails only if every write must fail: no disk of the share is writable and has space, or a complete search finds no writable directory. An unknown size, an unlistable directory or a tree of over 256 directories is no proof.
Dropping the check of permissions was the alternative, but a directory that belongs to root is a likely mistake in a new share.

**Cost.** The health misses a share of over 256 directories of which none is writable. A share whose root is not writable costs a search every 5 s.

**Test.** `test_share_that_accepts_a_put_is_healthy`.
