# A reload that had not removed access left the health at `ok`

**Found by** the independent, model-run test of the operator's tools.

| The file with `allow = []` | Cause | Fix |
|---|---|---|
| Was unreadable for the service's user | The command could not find the daemon | After a failure, the unit's `ExecReload` sends SIGHUP |
| Was saved as UTF-16 | The same | The command reads its ASCII lines to find the socket |
| Was not the daemon's file; `reload` exited with 0 | Nothing compared them | The daemon returns a digest of its settings |

**Cost.** A failed `systemctl reload` is logged twice.

**Tests.** `test_units_reload_reaches_the_daemon_although_its_file_is_unreadable`, `test_health_shows_that_the_file_was_saved_as_utf16`
and `test_reload_fails_if_the_daemon_reads_a_file_with_other_settings`.
