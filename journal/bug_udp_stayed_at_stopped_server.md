# UDP to SERVICE.any never left an office whose server was down

Found by the independent, model-run tests of clients and of histories. No query was answered for 45 s, from old or new
sources, beside a healthy office.

**Cause.** An office learns that a UDP server is down only after it has accepted the stream, so it sends a reset. Only
a refusal began a hold-down, and the accept ended one.

**Fix.** The reset of a stream of datagrams begins a hold-down that no accept ends, and its flow reopens at once if
another office serves. Among offices that are all held down, the one with the oldest reset is tried. Only the opener
changed, so this also works with offices on 0.2.0.

The second independent test of operations found that such a hold-down kept a flow at another office that had died, for 7 s. A
flow now leaves an office that is down for any that is up.

**Cost.** Each attempt loses the datagrams of one round trip, so the hold-down is long: 10 s, doubling to 320 s. New
sources can use a farther office for that long after the server has returned.

**Tests.** `DatagramServerTest` and `test_udp_source_leaves_a_failed_office[server]`.
