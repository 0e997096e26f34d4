# A directory of mode 1777 hid another user's marker and ownership

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A partial tree with such a root was served with exit code 0, unlike in 0.2.0. An interrupted put to it resumed and
overwrote another user's later get.

**Cause.** A third user's unlocked staging directory was ignored there, so that nobody could block all transfers below `/tmp`.

**Fix.** It counts for a source that this user can write, judging by owner, group and mode. A resumed put to such a root fails if the daemon's history
has a later download to its path.

**Cost.** A put to such a root fails instead of resuming after a reboot, which empties the history.

**Test.** `test_third_users_marker_in_a_public_directory_covers_what_it_can_write`, and for the history
`test_get_cancels_an_interrupted_put_in_a_share_that_it_cannot_search`.
