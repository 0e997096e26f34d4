# A get of one file blocks its whole directory until its source answers (open)

**Found by** the independent, model-run review of the second transfer fixes.

**Symptom.** `get farm:data/notes.txt SHARE` is refused at the farm's limit and retries. Meanwhile every later
transfer below `SHARE` waits. Release 0.2.0 did not wait. With `SHARE/`, only `SHARE/notes.txt` is affected.

**Cause.** Only the source's header tells a file, which goes into the directory, from a tree, which updates it.

**Tried.** Assuming a file [lost confirmed puts](bug_put_passed_unanswered_get.md), also without `--delete`. The wait
is the lesser fault.

**Test.** `test_unanswered_download_of_a_file_blocks_no_other_path`, expected to fail.
