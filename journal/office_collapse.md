# The collapse of a large office

**Problem.** At full scale the busiest two-core office dropped 65% of its datagrams at the socket, refused streams
up to 24 s late and stalled pulls for 29 s. A cold start failed 35% of its requests.
[The earlier design](overload_stability.md) was stable with tens of clients, and with 6,000 whose handshakes were free.

## Reproducing it

| Set-up | Result |
|---|---|
| `vantage-office-load`, the office on a third of a core, 28 s ramp | 18% refused, but no collapse |
| The same with the ramp of `cold_start` ("cold" below) | 3,460 streams `unreachable`; datagrams waited 0.9 s |
| 12 more offices as relays in that program | The simulated nodes fell behind real time. Dropped |
| Simulator: 1,000 homes, relay offices, 180 us per datagram, handshakes charged to the office's core ("sixth") | Every request failed, for good, at either ramp |

The simulator had given handshakes three free threads. `--single-core` now charges them. A count of packets by type,
once a second, then showed these loops.

| Loop | Change |
|---|---|
| 6,000 handshakes need 3 s of CPU. Their wait exceeded the openers' timeouts, sessions were abandoned after 10 s, and their handshakes were computed again | Sessions are refused before their handshake |
| Three handshake threads left the event loop a quarter of the daemon's time | They run at 5 more `nice` |
| A loop with iterations of 0.5 s took each for a pause of the process. It announced no lateness behind a queue of 5 s | Only an isolated stall is excused, and only for 0.5 s |
| A request to an office that was 0.4 s late became about 13 packets | No copies after a timeout; silence makes retries cost |
| Monitors kept reporting the late office as failed. Every other office then sent 3,300 notices a second to its homes for 40 s | A longer timeout for a late office, and a bound per home |
| The floor of one bulk packet per link and second was never given the number of links | It is now, and bulk turns follow the CPU's limit |
| A turn read up to 2,560 datagrams but only 256 local sockets, so 3 MB of replies queued where nothing measured them | 640 and 1,024 |

The notices showed only on real machines, because only there did several offices share a service.

| Cumulative | Cold: `unreachable`; `overloaded` | Sixth: `unreachable` |
|---|---|---|
| Before | 3,460; 22,458 | 11,775, in a longer run |
| Refusal of sessions behind a backlog; stale datagrams dropped | Invalid run | 9,050 |
| Refusal of any request behind 80 ms; `nice`; backoff at the peers | 0; 42,723 | 4,346 |
| The excuse for stalls bounded; faster recovery of the admission limit | 4; 26,643 | 71 |
| `LoadShedder` instead of the `AdmissionController`, with the rest of the table above | 0; 17,784 | Not run |

Each figure is one run, and the changes within a row were not measured apart.

## A final refusal without a handshake

`overloaded` promises that a retry is safe, so a bare "busy" reply would not do: a later copy of the setup could
be accepted. The table of setups was keyed by the Noise hash, which takes two key operations to compute. It is now
keyed by the digest of message 1, so a refusal can be recorded for a hash and a signature.

## Why the admission controller was replaced there

It learns a capacity when the overload begins. While handshakes took the CPU, that was about 40 streams a second, and
the limit then grew by a fifth per second: an office that was half idle refused nine streams in ten. Its pauses and
fractions also miss homes that open one stream in 5 s.

| Openers' fraction; 300 homes at 1.4, 2.4, 4.8 and 12 times the capacity | Lookups served per second |
|---|---|
| The controller, behind the rule of 80 ms | 229, 191, 115, 59; thousands `unreachable` |
| 1.3 times admitted / offered | 240, 235, 139, 148 |
| Multiplicative decrease and cubic growth (not kept) | 199, 178, 139, 122 |
| The second row, and an expired limit lets one stream through instead of a round trip's | 247, 239, 235, 184 |
| No allowance for stalls within 2 s of a refusal | 237, 235, 241, 227; p99 / floor from 1.8-9.3 to 1.43-1.48 |

Two more faults showed after the overload. Bulk resumed while the threshold was still 20 ms, and its queue kept
the refusals going. And refusals that openers reported late made the offered load look tenfold for seconds.

For few clients, ending the CPU controller's grace period behind 0.6 s of work took the slowest outcome of a tenfold
overload from 3.0 to 1.5 s. With no grace at all it was the same, but a mild overload refused late.

## Wrong guesses

- The socket buffer was not small. The test bed runs as root, so it held 8 MB, and its delay made every answer stale.
- Dropping stale datagrams at a node with few peers cut the served load by over a quarter: it hides their demand.
- A faster increase of the CPU's limit at any delay under 0.6 of the target raised the steady p99 from 1.34 to 1.48.
  It now accelerates only after a second without a queue.

## Open

- When 6,000 idle streams a second end, as in the last 4 s of `cold_start`, new connections at the busiest office
  take 1-2 s while its socket wait is under 50 ms. The queue was not found; the load generator's accept queue is a guess.
- Three small offices that enter the CPU controller's pause together refuse `SERVICE.any` streams while half idle.
- A pull from a server that uses BBR holds 0.8 MB of kernel memory. The busiest office reached 89% of the kernel's
  TCP pressure threshold on 8 GB.
- At full scale the p99 ratio of `all_pull` alternates from second to second, between about 1.4 and 1.7. Something on
  all machines has a period of 2 s. Our sampler of `/proc/stat` had; that was not tested.
