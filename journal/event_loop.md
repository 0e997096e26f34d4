# The daemon's event loop

## Problem

The core wants one clock reading and one poll per batch of input, a clock that counts suspend, and
timers good to tens of microseconds. A socket with a bulk backlog must not delay a request.

## Options

| Option | Outcome |
|---|---|
| Asio's asynchronous reads and writes, with a "poll the core" handler posted after each | Rejected on paper. A pending read pins a buffer per idle connection, and `poll()` never returns while a socket stays readable |
| Asio's `steady_timer` | Rejected on paper: it uses `CLOCK_MONOTONIC`, which stops during suspend |
| Asio for readiness only. Handlers queue events; a turn then runs them, polls the core and flushes the socket. One `timerfd` on `CLOCK_BOOTTIME` | The first version. Waits are one-shot, so bounding a socket's work is just returning and waiting again. A busy office made 8,900 `epoll_ctl`, 8,300 `epoll_wait` and 2,200 `ioctl` calls a second |
| **Plain epoll**, with the same waits. The kernel learns of changed waits when a turn ends | Chosen. One `epoll_wait` per turn, and no `epoll_ctl` for a repeated wait. Signals use a `signalfd`, and the HTTP server has a thread. [cpu.md](cpu.md#a-local-model-of-the-busiest-office) has the measurements |

## Measurements

Two daemons on loopback in a VM, one run each, with the first version of the loop.

| Figure | Value |
|---|---|
| Idle node with one link | 0.04-0.06% of a core, 13 MB RSS of which 1.8 MB is anonymous |
| Idle connection, from 8,000 | 1,005-1,022 bytes per daemon, stream included |
| 100-byte echo, median | 0.99 ms through the mesh, 0.33 ms direct (Python at both ends, 2 ms between requests) |
| iperf3 pull | 2.6 Gbit/s at 0.88 and 0.95 of a core; 1.6 Gbit/s on a loaded machine |

Wrong guess: that Asio's extra system calls would matter. In a profile of a 50 Mbit/s pull the
receiving daemon woke 2,900 times a second. It spent 43% of its time in `send()` to the application,
half of that in waking it, and 23% in `epoll_wait`, nearly all of it in the scheduler.

## Other threads

The loop passes work to threads only while it uses half a core, because a wake-up costs a lightly
loaded node more than the work. It measures its CPU time and not its time awake, which also grows on
a machine that has no core to give the other thread. Once one batch of datagrams is queued, later ones
follow it, since a link reports reordering as loss.

## Receive timestamps

The kernel stamps datagrams with `CLOCK_REALTIME`. Subtracting each stamp from a fresh reading makes
a preemption between two clock reads look like a shorter one-way delay, which would corrupt a link's
base delay. The two clocks slew together, so the loop keeps one offset and only checks it, between
two wall clock readings. At first it ignored stamps after a step until the socket had been emptied.
A virtual machine whose clock was stepped by 0.5 ms ten times a second lost most stamps that way, so it
now converts them with the lower of the two offsets, which errs late by at most the step.

## Disk writes

The relay quota and the directory were first saved with `fsync` on the loop. A review found this, not
a measurement: on a home that is writing a large download, `fsync` can wait behind that download.
They now go through a background thread. Revocations and invitations stay synchronous, because a
reply promises that they are stored, and they are rare.
