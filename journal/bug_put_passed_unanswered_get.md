# A put passed an earlier get whose source had not answered

**Found by** the independent, model-run review of the second transfer fixes.

**Symptom.** The source of `get --delete farm:data/game SHARE/game` was paused for 2 s. A later put to `game/save.dat`
exited with 0, and the get then deleted the file. Without `--delete`, it overwrote a file of the same name.

**Cause.** Before the header, the first attempt assumed that the source was a file, and took a ticket for `game/game`.

**Fix.** It takes the ticket for a tree's path, which covers that of a file.

**Cost.** [A get of one file delays other paths](bug_unanswered_get_blocks_directory.md) until its source answers.
Of 40 simultaneous gets of small files to `DIRECTORY`, 20 and 24 reported a wait in two runs, which took 0.40 and 0.45 s.
To `DIRECTORY/`, none did, in 0.29 s.

**Test.** `test_later_upload_waits_for_a_download_whose_source_has_not_answered`.
