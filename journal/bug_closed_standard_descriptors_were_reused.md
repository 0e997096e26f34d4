# With standard descriptors closed, nc wrote the peer's bytes to the daemon

**Found by.** The independent, model-run tests of clients and of field reports.

**Symptom.** With `<&- >&-` the daemon parsed the reply as a frame. With `<&-` alone, `nc` hung.

**Cause.** The client library's eventfd and socket took the numbers 0 and 1.

**Fix.** Every command first opens `/dev/null`, read-only, on each closed standard descriptor. A closed stdin
is empty, and a write to a closed stdout still fails. `nc` keeps the number reserved when it ends its output.

**Test.** `test_closed_stdin_is_empty` and `test_closed_stdout_is_an_error_and_never_the_daemons_socket`.
