# The local API

## Problem

One process must hold 75,000 streams under a limit of 20,000 descriptors. A killed daemon must never
look like a clean end of file, and a 10 KB request must cost no more through the library than through a
forward.

## Options

| Option | Verdict |
|---|---|
| A Unix socket per stream, or a passed socket pair | Not built. It needs a descriptor per stream on both sides, and still needs framing, because a dead daemon closes a Unix socket cleanly and commits need a side channel |
| Shared memory rings | Not built. Links carry at most 200 Mbit/s; the socket carried 1,100 Mbit/s to a Python reader on loopback |
| One socket, frames, 128 KiB of credit per stream | Chosen. 75,000 streams open, exchange a message each and close in 3.3 s, with a limit of 64 descriptors |

- The client picks the channel ID and starts with credit, so `HELLO`, `CONNECT` and the early data leave
  in one `send`, and the daemon hands them to the core in one turn.
- `ACCEPT` is explicit, although it costs the acceptor one local round trip. Accepting on arrival would
  turn a listener's unread backlog from "refused, safe to retry" into "the peer may have data".
- A failure names the operations that it ends. With one error per stream, "the peer stopped reading"
  would have destroyed a complete reply, and a reset would have hidden the commit before it.
- The daemon serves readable streams round robin, 32 KiB at a time, and pulls from the core only while
  less than 128 KiB is queued. The client's output is one FIFO, bounded by credit: if very many streams
  of one client write their first window at once, a later frame waits for those copies.

## Measurements

`python3 -m bench.interfaces SCENARIO`: interfaces alternate on one mesh, with loss on and no other
traffic. 20 requests each, on a new stream; 3 pulls each of 100 MB (`detour`, best route 90 ms) or 200 MB
(`long_haul`, 250 ms), including their ramp. The machine's load average was 35 on 32 cores.

| Interface | `detour` 10 KB, median / slowest ms | Bulk, median / slowest Mbit/s | `long_haul` 10 KB | Bulk |
|---|---|---|---|---|
| forward | 101.5 / 107.5 | 88.8 / 86.8 | 259.7 / 263.7 | 157.9 / 147.3 |
| proxy | 99.3 / 104.4 | 89.7 / 88.7 | 260.0 / 267.7 | 155.8 / 155.4 |
| `nc` | 112.2 / 120.7 | 87.7 / 86.6 | 271.3 / 276.0 | 156.1 / 148.5 |
| C++ | 96.7 / 102.4 | 86.9 / 85.9 | 255.9 / 260.5 | 156.8 / 155.5 |
| Python | 96.1 / 100.2 | 85.9 / 85.1 | 255.8 / 259.7 | 155.4 / 153.7 |
| Python asyncio | 96.6 / 99.7 | 86.5 / 86.3 | 256.1 / 257.9 | 158.2 / 150.1 |
| `get` | 119.9 / 123.4 | 84.4 / 79.6 | 282.6 / 288.5 | 151.1 / 147.7 |

Every interface takes one round trip. The forward and proxy figures include the benchmark's own entry
into a network namespace. The worst gap is `get`, and it is fixed cost:

| Part | Cost | Evidence |
|---|---|---|
| Starting the process | 11-16 ms, also paid by `nc` | `vantage --version` takes 7-10 ms; 40% of that is dynamic linking |
| Syncing the file and its directory | 4-13 ms | `get` takes 115.6 ms to tmpfs and 128.5 ms to a busy disk |
| OpenSSL's initialization | A few ms | It ran before the request was sent; it now overlaps the round trip. The gain is below the noise |

Static linking could save about 3 ms, and was not worth leaving Debian's shared libraries. The syncs are
the promise that a visible file is complete.

On loopback, with both ends in one Python process, a small exchange took 0.8 ms (p99 6.1), and 4.2 ms
(p99 19.8) beside a 1,100 Mbit/s stream on the same two sockets and the same interpreter lock.

## Mistakes

- The blocking Python client waited with `Condition.wait_for(operation)`. A finished write returns an
  empty remainder, which is false, so the write was repeated and the peer got duplicate bytes. The first
  process test caught it. The loop now tests for `None`.
- fmt 9's debug format aborts on invalid UTF-8, so a file name could have ended the daemon. A fuzzer
  found it; names now go through `QuoteText`.

## Data of a closed stream at exit

Both libraries queued in user space what the daemon's socket did not take, and drained that queue only
when the client closed. A program that closed 50 streams of 100 KB and exited delivered as few as 11.

| Option | Outcome |
|---|---|
| An exit handler | Rejected: `_exit`, which `multiprocessing` uses, and signals skip it |
| `close()` blocks without limit | Rejected: a paused daemon would hang a call that has no timeout |
| `close()` blocks while the daemon reads, and fails after 10 s without progress | Chosen |

The closing thread sends by itself. Waiting for the I/O thread would deadlock when that thread is in
an event callback that closes a stream, or that needs a mutex of the closing thread. The asyncio
client gave up `asyncio.Transport`, whose buffer cannot be drained from a synchronous `close()`.
