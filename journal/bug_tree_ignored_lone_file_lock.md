# A tree and a lone file in it did not exclude each other

**Found by** the independent, model-run test of transfers, and that of clients and transfers.

**Symptom.** A resumed tree overwrote a later, confirmed file. An earlier file failed a later tree, or
overwrote it while both exited with 0.

**Cause.** A tree ignored lone files' locks. Owners were revoked and checked only at the commit, after a new
tree had published its files.

**Fix.** Files and trees test the same locks, revoke overlapping owners before they accept data, and check
their ownership before each rename.

**Cost.** A later transfer cancels an interrupted upload even if it then fails itself.

**Test.** `test_resumed_tree_does_not_overwrite_a_file_whose_upload_began_meanwhile`,
`test_later_transfer_waits_whatever_the_patterns_and_modes`.
