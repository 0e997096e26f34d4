# A history was served at wrong paths after its share's root had changed

**Found by** an independent, model-run test.

**Symptom.** A share's `path` went from `srv/art` to `srv`. `get --before` returned the former `art/scene` as `scene`, which is another file.

**Cause.** A record's paths were taken as relative to the present root, wherever the history was.

**Fix.** The search maps them from the location of the transaction. A history need not be at the root, so a record stores which ancestor of its home holds it. For a record without that, the longest match between the location and the home's path decides.

**Cost.** `get --before` of a path above the former root fails, and names the path to use. For a record of 0.3.0, the inference is wrong if the home starts with the former root's name, as in `art/art`, or if the root has moved down to a mount point with its own history.

The first sweep therefore now stores the inferred value, unless another share encloses the history, so a later move is mapped correctly. A move before that sweep cannot be: a `put` to `art/x`
in the root `srv/art`, and one in the root `srv` that the daemon could not write, leave the same record in the same history.

**Tests.** `test_history_follows_its_directory_into_a_wider_share` and `test_commit_of_release_0_3_0_keeps_its_path_when_the_root_moves`.
