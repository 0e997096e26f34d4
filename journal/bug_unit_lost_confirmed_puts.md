# Under the systemd unit, a confirmed put was deleted or hidden

**Found by.** The independent, model-run test of the operator's tools.

**Symptom.** A restart deleted the files of a share in `/var/tmp`, and a late mount hid a file put before it.

**Cause.** `PrivateTmp` also replaces `/var/tmp`, and the unit did not wait for remote file systems.

**Fix.** The unit has no `PrivateTmp`, and starts after `remote-fs.target`. A mount that fails, has `nofail`
or is not in `/etc/fstab` still needs `RequiresMountsFor`.

**Cost.** The daemon sees the host's `/tmp`, and starts later on a host with remote mounts.

**Test.** `test_unit_serves_shares_from_their_real_file_systems` checks the unit's text only.
