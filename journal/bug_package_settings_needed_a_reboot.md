# The package's kernel settings took effect only at the next boot

**Found by** the independent, model-run test of the operator's tools, on Debian 12 with systemd.

**Symptom.** A new office had a UDP buffer of 426 KB instead of 8.4 MB, and `doctor` warned.

**Cause.** Nothing applies a new file in `sysctl.d`.

**Fix.** `postinst` runs `systemd-sysctl` for the package's three keys, so an administrator's override still wins.

**Cost.** None.

**Test.** `test_installation_applies_every_kernel_setting_of_the_package` compares the two files; the suite installs no package.
