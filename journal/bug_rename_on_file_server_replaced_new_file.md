# On a file server, a commit destroyed a file that another machine had just created

**Found by** an independent, model-run test of transactions.

**Symptom.** On bindfs, 2 or 3 files were lost in 20 rounds of that race, and the `put` exited with 0.

**Cause.** Without `RENAME_NOREPLACE`, the rename replaced any file that appeared after the kernel's own lookup.

**Fix.** There, a file enters the destination by a hard link, which the server refuses atomically, and its staged name is then removed. Entries leave the destination by a rename as before:
a link and a removal could delete a newer file.

**Cost.** One more call for each file on such a file system. One that has neither call, such as exFAT through FUSE, keeps the race against writers that bypass the mount.

**Test.** `test_file_that_another_machine_creates_during_the_rename_survives`.
