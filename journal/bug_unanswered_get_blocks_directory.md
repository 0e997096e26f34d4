# A get of one file blocks its whole directory until its source answers (partly open)

**Found by** the independent, model-run review of the second transfer fixes.

**Symptom.** `get farm:data/notes.txt SHARE` is refused at the farm's limit and retries. Meanwhile every later
transfer below `SHARE` waits. Release 0.2.0 did not wait. With `SHARE/`, only `SHARE/notes.txt` is affected.

**Cause.** Only the source's header tells a file, which goes into the directory, from a tree, which updates it.

**Fix, for a refused get.** A server at its limit says that the source is a file before it refuses, and the get then
narrows its ticket. If the file has become a tree by the next attempt, the get fails as for any changed source.

**Tried, for the rest.** The wait remains for one round trip, and while the source is paused, has a stalled disk or is a
0.2.0 that refuses. With no answer, a get of a file and one of a tree are in the same state, and later transfers must wait
for the tree. Assuming a file [lost confirmed puts](bug_put_passed_unanswered_get.md), also without `--delete`. Letting
later transfers pass, and failing a tree that they have passed, was rejected on paper: it turns a delay into a failure.

**Why the rest has no fix.** Suppose that a later put to `DIRECTORY/file` may finish before the answer, and the answer is then a
tree with that file. If the get writes it, a later transfer is overwritten. If it skips it, exit code 0 does not mean that the
destination matches the source. If it fails, overlapping transfers have not taken turns. Only the wait breaks no promise. The
destination gives no evidence either: a tree `game` often contains a file `game`.

**Test.** `test_refused_download_of_a_file_blocks_no_other_path`, `test_later_upload_waits_for_a_refused_download_of_a_tree`;
`test_unanswered_download_of_a_file_blocks_no_other_path`, expected to fail.
