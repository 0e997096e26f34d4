# A snapshot of the state disk, or a return to a moved state directory, revived a superseded put

**Found by** the independent, model-run review of the transfer fixes. The moved directory was an untested lead.

**Symptom.** A put was refused or queued, and a later one exited with 0. The server restarted from an earlier state of its
`state_dir`, with the original birth times. The first put then overwrote the later one, and exited with 0.

**Cause.** All evidence of the later put was in `state_dir`. Nothing in a directory can show that directory's rollback.

**Fix.** The history is valid for one boot, so memory that outlives the daemon can vouch for it. Before each transfer writes,
the daemon stores one time in both the history and a file in `/dev/shm`, which is named after the node and not after its directory.
A history that is behind that file, or has none, proves nothing, and neither does the queue beside it. A rollback beneath a running
daemon shows in the history's size at the next append, which rewrites both files.

That alone would fail every waiting put at a reboot. The share has evidence for the usual case: if the put that it waits for still
owns a destination around it, no other transfer has written there.

Two options were rejected on paper. The destination's change times cannot tell a later transfer from the earlier one for which
the put waits, and follow a wall clock, which a reboot can step. A counter in the share needs a writable root or extended attributes.

**Cost.** One append and one write to memory per transfer, and one page per serving node until the next boot. A reboot, or
a container's new `/dev/shm`, fails a waiting put unless it waits for a running put at or above its path. Daemons of different users
do not share the file, so a rollback of only what another user's daemon recorded is not detected. Nor is that of a whole machine with its memory, if its share is not rolled back too.

**Test.** `test_transfer_rollback.py`, with real disk images, and the snapshot case of
`test_restored_file_does_not_revive_a_superseded_put`. `test_snapshot_with_shared_memory_does_not_revive_a_put` is expected to fail.
