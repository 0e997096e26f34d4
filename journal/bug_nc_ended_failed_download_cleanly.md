# `vantage nc` ended a failed download cleanly on a TCP stdout

**Found by.** The independent, model-run test of the connectors.

**Symptom.** Under inetd, the client read an end of file after a reply that the server had reset.

**Cause.** `nc` reported the failure only by its exit code, and its exit closed the socket in an orderly way.

**Fix.** A TCP stdout has a linger time of zero from the start until the download ends cleanly, so a killed `nc` resets
it too. After a failure, `nc` first waits until the data that it has written is acknowledged, as a forward does.

A model-run review found that this truncated the second reply of `nc primary || nc backup`, because the setting outlived
the first process. An `nc` that fails before any output now restores it if its parent has the socket open, and only a
successful one clears what an earlier one has left.

**Cost.** After a partial reply, what the caller writes next also ends with a reset. After a failure with no output,
a script that ignores the exit code ends the connection cleanly; `exec` avoids that. At its exit, `nc` cannot tell
`nc || exit` from `nc || echo fallback`, and a zero linger time truncates the latter. A process that outlives `nc` to watch the
socket could, but would keep the connection open after the script has closed it. It would not suffice either: `nc || true` must end
cleanly, and does to the socket exactly what `nc || exit` does. They differ only in the shell's exit code, which goes to the shell's parent.

**Tests.** `test_tcp_stdout_ends_cleanly_only_if_the_download_does` and
`test_caller_can_still_end_a_tcp_stdout_cleanly_after_a_failure`.
