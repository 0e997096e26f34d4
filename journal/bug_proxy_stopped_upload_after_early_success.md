# The proxy's `Connection: close` cut off uploads that a server answered early

**Found by** the independent, model-run test of the connectors.

**Symptom.** A Node.js server answered 202 and then stored the body. Of 5 KB to 1 MB it got at most 3.7 KB. Another server, which
always read on, got 4.5 of 20 MB. curl exited with 0 each time, and both worked through SOCKS5. After the first fix below, 64 of 72
uploads to Node.js were still truncated.

**Cause.** The proxy added `Connection: close` to every request, so Node.js closed after its response. It also added it to every early
response, which tells a client to stop sending (RFC 9112, section 9.5).

## The client's side

An early 2xx response of a server that stays open keeps the client's connection open too. Any other early response still ends it, as
does one to a client that awaits `100 Continue`: such a client may omit its body. If a server answers 2xx and closes without announcing
it, curl continues and gets a reset, as without the proxy.

## The server's side

Somebody must close the server's connection, and only the home knew where the exchange ends. Now the stream's open says that it carries
one HTTP exchange. The office runs the same parsers on the bytes that pass, and closes once both messages are complete. If it cannot
find an end, it only copies, so a mistake of that parser cannot alter a message.

Both measurements use real daemons, a round trip of 100 ms, and a target on a LAN address. In the first, 10 clients POST in a loop to a
single-threaded Python server for 8 s. The second sends 700 POSTs a second to Node.js for 55 s, 38,500 in all.

| Design | Uploads | Single-threaded median | Failed POSTs, `tcp_tw_reuse = 1` | With the kernel's default |
|---|---|---|---|---|
| 0.2.1: `Connection: close` | Truncated | 103 ms (3 runs) | 0 (3 runs) | See below |
| Omit it, and let the home close (an earlier attempt, undone) | Whole | 1,046 ms | | 19,708 of 36,995 |
| The office closes | Whole | 103 ms (3 runs) | 0 (3 runs) | 20,200 |
| It also reuses its ports (chosen) | Whole | 104 ms | | See below |

With the kernel's default, 0.2.1 and the chosen design ran side by side seven times, on three cores of a busy machine. The cause of the
failures was not recorded. They occurred only in runs whose p99 the load had at least tripled for both.

| Run | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| 0.2.1: failed POSTs | 0 | 979 | 1,496 | 0 | 0 | 0 | 0 |
| Chosen: failed POSTs | 0 | 908 | 315 | 13 | 0 | 0 | 0 |
| 0.2.1: p99, ms | 404 | Infinite | Infinite | 600 | 122 | 117 | 452 |
| Chosen: p99, ms | 254 | Infinite | 18,741 | 432 | 121 | 120 | 1,039 |

The medians were 102-108 ms throughout.

The end that closes first keeps its port in `TIME_WAIT`. The package sets `tcp_tw_reuse`, but a tarball or a container does not, and the
third row would have been a regression there.

- *Close with a reset.* It can discard the part of an upload that the server has not read. That is the bug again.
- *`TCP_LINGER2` of -1.* The kernel sends its reset only once the end of file is acknowledged, and skips `TIME_WAIT`. Linux keeps unread
  data then, but other systems need not. So it is used only for requests without a body: 700 GETs a second left no port in `TIME_WAIT`.
- *Bind to a port of an earlier connection.* An [earlier entry](bug_lan_target_ports_in_time_wait.md) says that no socket option frees
  such ports. That is true, but Linux lets an explicitly bound socket take one over whatever the setting says, given TCP timestamps.
  The office cycles through its last 4,096 ports once it uses that many in a minute. Exactly 4,096 were then in `TIME_WAIT`.
- *A pool of persistent connections.* Not built. An idle one blocks a single-threaded server, and state that a server ties to a
  connection, such as NTLM's, would pass between members.

The design review proposed to keep `Connection: close` for requests without a body. It is dropped for those too, because some servers
then omit chunk framing, and their crash reads as a complete download.

**Cost.** The office parses each header, and copies each body once more. A library listener gets no `Connection: close` either, and
sees the stream end a round trip after its response.

**Tests.** `test_node_js_server_that_answers_early_stores_every_upload`,
`test_office_closes_the_connection_without_waiting_for_the_home`, `test_proxied_uploads_to_a_lan_target_outnumber_the_ports` (fails for
the third row), `test_request_without_a_body_leaves_no_port_in_time_wait`, `HttpExchangeTrackerTest`, and
`EarlySuccessKeepsTheConnectionOnlyIfTheBodyMustFollow` for the client's side.
