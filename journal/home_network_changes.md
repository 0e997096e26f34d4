# When a home's network changes

Five ordinary events broke P2 in 0.1.0. `tests/process/test_home_network.py` reproduces four of them on
real daemons behind Linux NATs. Its network has no delay, so the times below exclude round trips.

| Event | 0.1.0 | Now: time until the stream resumes |
|---|---|---|
| A VPN takes over the default route | Stream reset | 0.04 s (24 changes) |
| Masquerading is lost for 4 s, with a conntrack flush | Stream reset | 0.5-1.5 s after the repair (8 runs) |
| The MTU drops to 1,200 or 1,100 | Tests fail | 0.09-0.26 s (9 runs) |
| A service has a longer `stall_timeout_s` | Not configurable | Survives outages of up to 280 s (simulated) |

## The default route

A link sent from the address at which its peer's packets arrived, and the VPN did not translate it.

- *Never pin the address of a link's initiator.* It resumed with no loss, but an office with two
  interfaces then answered a moved home from an address that the home had not dialled: 1.5-2.1 s. Removed.
- *Let the host choose the source of every second unanswered probe.* 0.04 s whichever side opened the
  link. Chosen.

The first test passed on 0.1.0, because its office had a second address to which the home opened a new
link. The office now has one address.

## A broken NAT mapping

A packet that leaves while the rule is missing creates a mapping without translation. Linux keeps it
for 30 s after its last use, so retries keep it forever. Only the last option was built.

- *Stay silent until it expires.* Takes 30 s or more.
- *Send link probes from another port.* The peer follows any authentic packet, so every short outage
  could move a link off the port that the user has forwarded or shaped.
- *Open another link from another port.* Costs a handshake at an office that may be silent from overload.
- *Compare stateless echoes from both ports.* Traffic moves only if the listening port alone fails. The
  second port must be new for each test: one that sent during the outage is broken too.

Each test takes a mapping, and tests followed every retry. An independent, model-run check counted 60 mappings instead of 3 after one
of three offices had been down for 90 s.

- *Back off in time.* Not built. Resuming within a second needs a port that has not sent before the outage ended, so it needs a new port
  every second. A delay that grows with the outage therefore delays waiting streams by as much.
- *One budget for all peers.* Not built: dead peers would take the tests of the one that a stream waits for.
- *Back off in datagrams.* Chosen. After 10 s of silence, a test needs 12 more unanswered datagrams. Idle retries then cost a twelfth,
  and traffic restores the full rate. An idle home can need 12 retries to leave a broken mapping.

| Mappings of a home with 40 offices, cut off beyond a NAT that keeps them for 180 s | Before the cut | 30 s | 60 s | 90 s |
|---|---|---|---|---|
| A test with every retry | 43 | 240 | 359 | 475 |
| With the backoff | 40 | 119 | 133 | 151 |

## The MTU

Data never went below 1,200-byte datagrams, and the padded probes that judge a circuit were 28 bytes
smaller. At an MTU of 1,200 the probes passed and the data did not, so nothing timed out. At the
minimum, data is now never larger than a probe.

Starting every link at 1,072 bytes would be simpler, but a 10 KB reply would take 10 or 11 packets
instead of 9 on an office's thousands of links that never search. Links start at 1,200 and fall back.

Falling straight to 1,072 made a relay drop packets that its senders had already shrunk, and
`RelayFaultTest` stalled for 1.15 s (limit 1 s). It now falls to the largest size that still arrives.

Any delivered datagram above the minimum used to cancel one loss, so medium-sized requests delayed that
fallback by up to 2 s. Now only one as large as a lost datagram does. With a relay's MTU cut to 1,280 on
100 seeds, the three longest stalls fell from 1.20, 1.22 and 1.28 s to 0.89, 0.90 and 1.04 s.

## A relay that drops inbound packets over 700 bytes

The fault simulator's 576-byte fault had not shown this. `vantage-fault-sim --lossy-uplink` did: any
acknowledged packet of 400 bytes proved that a circuit carried data, so medium-sized packets postponed
the timeout of an upload. An acknowledgment now answers only packets of about its own size.

| Seeds 1001-2000, four faults each | Median of the longest stall | p99 | Maximum | Seeds over 2 s |
|---|---|---|---|---|
| Without that rule | 0.75 s | 1.45 s | 2.96 s | 5 |
| With it | 0.71 s | 1.09 s | 1.16 s | 0 |

The simulator did not reach the 3.2-4.4 s seen on a busy machine. Capping the required size at 1,000
bytes was not enough: at an MTU of 1,078 a circuit alternated between working and failing for 7 s. The
cap is the padded probe's exact size.

## A service's stall timeout

A separate frame would have cost each lookup a packet. The value instead rides in the header of the
acceptor's frames until one is acknowledged, so the opener learns it with the accept. A home cannot raise
an office's timeout, because the office's memory holds the stalled streams.
