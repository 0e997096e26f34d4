# SIGHUP killed a starting daemon

**Found by** the independent, model-run test of the operator's tools, once, 5 ms after a start.

**Cause.** The daemon blocked the signal only after it had checked its shares, loaded its identity and upgraded its
state, which can take seconds.

**Fix.** `run` blocks SIGHUP before it reads any file. The signal stays pending, and the running daemon reloads. While the
program is loaded and parses its arguments, the default action still applies.

**Test.** `test_sighup_during_the_startup_reloads` stops the startup with a lease on the configuration or the identity file.
