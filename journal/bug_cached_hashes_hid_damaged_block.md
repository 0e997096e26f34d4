# Cached hashes hid a damaged block at the destination

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A block of a file went bad after its hashes were cached. A put of the good copy exited with 0, called the file
unchanged and left it damaged. If the source had changed after that block, every put failed with "changed during the transfer".

**Cause.** The receiver decided from cached hashes that it had the data. Damage to a disk changes no stamp.

**Fix.** The receiver compares by hashes that the same command has taken from the disk. Its retries still share them, so that
frequent outages cannot keep a large tree from progressing. Dropping the hashes after a read error was rejected on paper: it
misses damage that nothing has read yet, and on ext4 only the other node notices wrong bytes.

**Cost.** Each command reads the destination's files of equal size, also if an earlier command has.
A repeated get of an unchanged tree of 2 GB in 1,000 files took 5.7-6.4 s, against 0.13-0.21 s for 0.2.0 with
both caches filled, in three alternating runs on loopback on a busy 32-core machine.

**Test.** `test_transfer_repairs_a_damaged_block_despite_cached_hashes`.
