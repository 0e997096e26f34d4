# Two outcomes that the sender cannot know

Both were listed as bugs, each with a test that no implementation could pass together with the other tests.

## Whether a script will reply after `nc` has failed

With a TCP socket as stdout, `nc || exit` should end in a reset, and `nc || true` or `nc || echo fallback` cleanly.

**Proof.** `nc` must choose the socket's linger time before it exits. Up to then the three scripts are equal, and afterwards the first two
make the same calls on the socket. So one of them gets the wrong ending, whatever `nc` does.

| Rule for a failure before any output | Wrong for |
|---|---|
| Reset unless the parent has the socket open, as `/proc` shows (0.2.1) | `nc \|\| exit`, silently. The answer also depended on wrappers and on access to `/proc` |
| Reset only with `--reset-on-error`, as the design review proposed | Plain `nc` under inetd too, silently, until its user adds the option |
| Always reset | Every script that writes its own reply |
| Reset if stdin is the same socket, with an option for either choice (chosen) | A script that passes `nc` the whole connection and then replies. Its client sees an error, after a request that did fail |

The default is thus wrong only visibly where `nc` serves the connection. `nc primary || nc backup` needs no option, because a success
clears the linger time. The exit code is the contract in every case.

**Test.** `test_refusal_resets_a_tcp_stdout_unless_the_caller_replies`.

## Whether a server read a message before its reset

**Proof.** A server that reads a message and aborts, and one that aborts without reading, can send the same segments: Linux delays its
acknowledgment, and the reset overtakes it. An acknowledgment would not prove a read either.

The log therefore no longer says that such a stream failed. It says `not_delivered` if `peer_may_have_data` is false, and otherwise
`outcome_unknown`. That needed one correction: a stopping daemon reset its closed streams without setting that field, so a partly sent
message would have counted as not delivered.

**Tests.** `test_message_that_a_server_reads_before_its_reset_is_not_logged_as_lost` and
`test_graceful_stop_logs_a_closed_upload_with_unsent_data`.
