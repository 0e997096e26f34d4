# A put through a symlink did not wait for the tree that replaces it (partly open)

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** `project/shots` leads out of `project`. During a put of `project`, a later put to `project/shots/a` is confirmed. The earlier
one then replaces the symlink, so that path shows older data. The later data remains at the old target.

**Cause.** Transfers overlapped only by their resolved paths.

**Fix.** A transfer also waits for, or cancels, the begun transfers to trees that contain a symlink of its path.

**Still open,** with an expected failure: an earlier transfer that is delayed before it begins. Ordering by unresolved paths too was not
built, because it would give every destination behind a symlink several paths, to protect data that is not lost.

**Test.** `test_put_through_a_symlink_waits_for_the_tree_that_contains_it`, `test_refused_put_keeps_a_symlink_that_a_later_one_used`.
