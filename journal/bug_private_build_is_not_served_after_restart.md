# A restarted daemon does not serve a build that its user cannot read (open)

**Found by** the authors; it is T1 in the known issues.

**Symptom.** Peers get the build from other members or the origin instead. No data or answer is wrong.

**Cause.** The daemon reads such files only through descriptors that `get` has passed, and those end with its process.

**Options.** None was built.

| Option | Why not |
|---|---|
| systemd's descriptor store | It does not survive a reboot, which is how a home usually restarts |
| Hard links in `state_dir` | They need one file system, keep deleted builds' space, and make each update replace files whose mode changed |
| A second copy | It doubles the space of every build |
| `CAP_DAC_READ_SEARCH` | A daemon that faces the network could then read every file |

**Test.** `test_daemon_of_another_user_serves_private_files[True]` is expected to fail.
