# A mirror at the root of an ext4 disk stayed `failed`

**Found by** an independent, model-run test.

**Symptom.** With `delete = true` and an unprivileged daemon, every update failed to open `lost+found`.

**Cause.** It counted as an extra entry.

**Fix.** A `lost+found` that the receiver cannot read is no extra entry. At a source it still fails, because omitting it
would let `--delete` remove a copy of it. The fix has no cost.

**Test.** `test_mirror_at_the_root_of_a_disk_ignores_lost_and_found` fails on 0.3.0.
