# A write through `mmap` was no conflict

**Found by** an independent, model-run test of transactions.

**Symptom.** A program stored to a mapped page after a `get` had started. The `get` exited with 0, and the write existed nowhere.

**Cause.** A store to a page that is already dirty sets no time, and the observation had only stamps.

**Fix.** The observation tests each file for writers. If it may have one, a native file system writes its pages back, so that the next store faults. On another
local one the file is hashed at once. NFS reports a writer for every file, so file servers keep only the stamp.

**Cost.** One open and one lease for each file. A `get` of one file as a tree into 20,000 others took 0.12-0.15 s instead of 0.08-0.13 s (three alternating runs, loaded machine).

**Test.** `test_store_to_a_dirty_mapped_page_is_a_conflict`.
