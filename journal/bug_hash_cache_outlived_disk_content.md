# Cached hashes outlived the content of the disk

**Found by** the independent, model-run test of transfers, and that of clients and transfers.

**Symptom.** After a disk was disconnected, or an image was swapped, `get` exited with 0 and kept wrong
content.

**Cause.** Hashes of unsynced pages were cached, under a key that did not identify the mount.

**Fix.** A file is synced and evicted before its hashes are cached, and the key includes the mount ID, which
is unique from Linux 6.8. A file system that only reports a trusted type, as 9p does, is not cached; that is
untested.

**Cost.** One sync and one read from the disk per cache miss. A restart of the systemd unit invalidates the
cache.

**Tests.** `test_data_whose_hashes_are_cached_survives_a_disconnection`. The sync makes the first report's loss of
unwritten pages impossible, so `test_hashes_are_not_trusted_after_a_disk_has_lost_a_write` changes the blocks of the
unmounted disk instead. It fails if the key lacks the mount ID.
