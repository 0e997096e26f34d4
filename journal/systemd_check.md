# The package under a running systemd

The test suite reads the unit and imitates the notification socket, but starts no service manager. This check ran the
package of 3d33c6a under systemd 252, in a `systemd-nspawn` container with a private network and an overlay of a
Debian 12 root. The mesh was one office with a writable share. It found no bug.

After each start, `/healthz` had to be `ok`, and a `put` and a `get` had to return the same content.

| Step | Result |
|---|---|
| Install 0.2.0, move a root-owned state directory into place, `systemctl enable --now` | Healthy |
| Install the new package over it and restart | Healthy without `force-ready`; a token from 0.2.0 enrols a home; `ca revoke` exits with 0 |
| `systemctl reload` with a valid and an invalid file | Exit codes 0 and 1; the daemon keeps running and its health names the line |
| Restart with the invalid file | Exit code 2, and no further restart |
| SIGKILL | Restarted after 1 s |
| `chown -R root` of the state directory, and a restart | systemd restores the owner, and the daemon does not take that for a restored backup |
| SIGSTOP | The watchdog aborts and restarts it |
| Purge, install again and start | The identity stays, and the office is healthy |

The container's `policy-rc.d` forbids restarts by package scripts, so the restart in `postinst` did not run. A reboot
and the order after remote mounts were not tested. NFS and 9p remain untested, because the test kernel has neither.

A first run seemed to show no restart after the watchdog. The cause was the harness: nothing read the container's
console, and systemd blocked while writing to it.
