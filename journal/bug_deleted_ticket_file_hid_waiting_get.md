# After the ticket file was deleted, a waiting get overwrote a later transfer

**Found by** looking for [the same mistake](bug_private_mount_hid_transfer.md) without a bind mount.

**Symptom.** A get waits, `SOCKET.download-order` is deleted, and a later put is confirmed. The get then overwrites it.

**Cause.** Locks in a deleted file are invisible, and only a restart of the daemon created the file again.

**Fix.** A get fails if the file of its ticket is deleted before it has locked its destination. One that starts without the file
asks its daemon to create it. A waiting put needs neither, because the history supersedes it.

**Cost.** A waiting get also fails if a restart empties the socket's directory. It has written nothing.

**Test.** `test_waiting_get_fails_if_the_ticket_file_is_deleted`, `test_downloads_take_turns_after_the_ticket_file_was_deleted`.
