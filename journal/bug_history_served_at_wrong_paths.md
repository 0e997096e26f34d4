# A history was served at wrong paths after its share's root had changed

**Found by** an independent, model-run test.

**Symptom.** A share's `path` went from `srv/art` to `srv`. `get --before` returned the former `art/scene` as `scene`, which is another file.

**Cause.** A record's paths were taken as relative to the present root, wherever the history was.

**Fix.** The search maps them from the location of the transaction. A history need not be at the root, so a record stores which ancestor of its home holds it. For a record without that, the longest match between the location and the home's path decides.

**Cost.** `get --before` of a path above the former root fails, and names the path to use. For a record of 0.3.0, the inference is wrong if the home starts with the former root's name, as in `art/art`, or if the root has moved down to a mount point with its own history.

**Test.** `test_history_follows_its_directory_into_a_wider_share`.
