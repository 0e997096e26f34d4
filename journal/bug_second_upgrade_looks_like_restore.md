# A second upgrade from 0.2.0 counts as a restore

**Found by** the independent, model-run review of membership.

**Symptom.** The only office was upgraded, returned to 0.2.0 with `cp -aT BACKUP STATE_DIR`, ran, and was upgraded again. It then
refused streams.

**Suspected cause.** The `.*.generation` directories survive the return, so the files that 0.2.0 has since written count as copies.

**Still open.** No fix has been tried. `test_only_office_is_ready_after_a_second_upgrade` is expected to fail.
