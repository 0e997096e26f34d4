# A second upgrade from 0.2.0 counts as a restore

**Found by** the independent, model-run review of membership.

**Symptom.** The only office was upgraded, returned to 0.2.0 with `cp -aT BACKUP STATE_DIR`, ran, and was upgraded again. It then
refused streams.

**Cause.** The `.*.generation` directories survive the return, so the files that 0.2.0 has since written count as copies.

**Fix.** An upgrade keeps a hidden copy of both files until the daemon saves anything that they lack. Files of 0.2.0 that contain
those copies have lost nothing, and are judged as at a first upgrade. The copies are traced, so a backup cannot bring them back.

Trusting any directory in which 0.2.0 has run again was rejected. The return is a restore that 0.2.0 does not detect: if a member was
revoked or a token used between the upgrade and the return, the office has lost that, and must wait for the repair.

**Cost.** An upgraded office stores both files twice until they first change.

**Test.** `test_only_office_is_ready_after_a_second_upgrade`.
