# SIGHUP killed a starting daemon

**Found by** the independent, model-run test of the operator's tools, once, 5 ms after a start.

**Cause.** The daemon blocked the signal only after it had checked its shares, loaded its identity and upgraded its
state, which can take seconds.

**Fix.** `run` blocks SIGHUP before it reads any file. The signal stays pending, and the running daemon reloads.

**Limit.** While the program is loaded and parses its arguments, the default action applies. No program can close the start of that
window; its parent can, by blocking the signal. The packaged service does not depend on it: it reports readiness to systemd, and reloads
only after that. systemd counts a death by SIGHUP as a clean exit, so the unit has `RestartForceExitStatus=SIGHUP`. That
line was checked with `systemd-analyze verify`, not under a running systemd.

**Test.** `test_sighup_during_the_startup_reloads` stops the startup with a lease on the configuration or the identity file.
`test_sighup_that_the_parent_blocks_before_the_exec_reloads` sends it before the program is loaded.
