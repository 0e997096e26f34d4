# Other networks on real processes

## Problem

The controller was developed in the simulator and confirmed on eleven real scenarios. That shows
neither that it holds across the supported range on real processes, nor that the simulator can be
trusted there.

## Method

One run of each network at 85f7f39, on real processes and in the simulator without host noise. The
machine had 32 virtual AMD EPYC cores and ran 8 to 16 networks at a time, each pinned to 2-10 cores. A
figure is the headline at the goodput ratio. No request or stream failed in any run.

## One home

Thirty networks with one home and one office: 5-152 Mbit/s, 25-240 ms, 0.6-3% loss, buffers of
3-1,116 ms, some with jitter, bursty loss or an upload. Every real headline is within 6% of the
simulator's. The median is 1.11 at 0.91, and 23 reach 1.2 at 0.85. The others:

| Mbit/s | RTT, ms | Also | Real | Simulated |
|---|---|---|---|---|
| 20 | 26 | 6 ms jitter | 1.69 at 0.91 | 1.69 at 0.91 |
| 29 | 42 | 4 ms jitter, upload | 1.42 at 0.89 | 1.37 at 0.89 |
| 6 | 68 | 4 ms jitter | 1.31 at 0.90 | 1.29 at 0.90 |
| 13 | 34 | 2.3% bursty loss, upload | 1.28 at 0.84 | 1.25 at 0.85 |
| 18 | 25 | | 1.27 at 0.89 | 1.20 at 0.89 |
| 10 | 45 | | 1.22 at 0.91 | 1.17 at 0.90 |
| 5 | 115 | Bursty loss, upload | 1.22 at 0.87 | 1.18 at 0.87 |

## Churn

Twenty networks in which one home starts and stops transfers with several offices. Ten reach 1.35
at 0.80. Half of the twenty ran while the host was busy, with a p99 timing error of 1.0-1.3 ms (marked *). One that
reached it left a stream 0.45 of its share. The ten that missed:

| Mbit/s | RTTs, ms | Buffer, ms | Real | Lowest share | Simulated |
|---|---|---|---|---|---|
| 19 | 34-174 | 15 | 2.76 at 0.77 | 0.68 | 2.81 at 0.78 |
| 25 * | 71-78 | 6 | 2.41 at 0.79 | 0.62 | 2.35 at 0.80 |
| 38 * | 50-122 | 3 | 2.32 at 0.79 | 0.22 | 2.35 at 0.84 |
| 26 * | 57-168 | 3 | 2.27 at 0.68 | 0.03 | 2.35 at 0.73 |
| 47 * | 30-167 | 122 | 1.85 at 0.83 | 0.77 | 1.42 at 0.86 |
| 19 | 62-150 | 750 | 1.52 at 0.81 | 0.79 | 1.45 at 0.84 |
| 34 | 35-54 | 130 | 1.45 at 0.86 | 0.82 | 1.36 at 0.87 |
| 116 * | 27-107 | 3 | 1.42 at 0.87 | 0.66 | 1.21 at 0.89 |
| 139 * | 29-246 | 12 | 1.37 at 0.86 | 0.78 | 1.29 at 0.88 |
| 84 | 80-225 | 3 | 1.23 at 0.75 | 0.12 | 1.22 at 0.82 |

Several senders behind a buffer of a few milliseconds are the weak case, in the simulator too.

## The benchmarks with other numbers

| Scenario | Changed to | Real | Simulated | Also, real |
|---|---|---|---|---|
| `rate_drop` | 200 to 20 Mbit/s, 30 ms, 1.5% | 1.23 at 0.87 | 1.14 at 0.88 | Slowest 450 ms, rate back in 1.1 s |
| `rate_drop` | 50 to 10, 150 ms, 2% | 3.14 at 0.79 | 2.97 at 0.81 | 897 ms, 3.4 s |
| `rate_drop` | 60 to 5, 80 ms, 1% | 2.09 at 0.85 | 2.08 at 0.87 | 615 ms, 1.5 s |
| `rate_drop` | 150 to 40, 220 ms, 3% | 2.51 at 0.85 | 2.39 at 0.86 | 855 ms, 2.7 s |
| `household` | 20 Mbit/s, 120 ms, 1.5% | 5.67 at 0.91 | 5.03 at 0.81 | 3.14 while alone; 54% of the link while contended |
| `household` | 150, 30 ms, 1%, 60 ms buffer | 3.02 at 0.83 | 2.85 at 0.88 | 1.14; 31% |
| `household` | 80, 200 ms, 2.5%, 500 ms buffer | 3.49 at 0.85 | 3.49 at 0.89 | 1.05; 37% |
| `household` | 35, 80 ms, 20 ms buffer | 2.36 at 0.73 | 1.24 at 0.74 | 1.12; 16% |
| `detour` | 40 Mbit/s relay, 140 ms, 1.5% per hop | 1.07 at 0.80 | 1.05 at 0.85 | |
| `detour` | 200, 40 ms, 1%, ten homes | 2.84 at 0.88 | 1.17 at 0.88 | See below |
| `detour` | 60, 100 ms, 2.5% | 1.10 at 0.79 | 1.06 at 0.78 | |
| `detour` | 20, 60 ms, 20 ms buffers | 1.36 at 0.72 | 1.34 at 0.73 | |
| `relay_failure` | 40 Mbit/s relays, 140 ms, 1.5% | 1.21 at 0.82 | 1.05 at 0.81 | Slowest 475 ms, bulk stall 756 ms |
| `relay_failure` | 150, 40 ms, 1% | 3.16 at 0.84 | 1.36 at 0.88 | 221 ms, 251 ms; see below |
| `relay_failure` | 60, 80 ms, 2.5%, ten homes | 1.91 at 0.80 | 1.07 at 0.82 | 330 ms, 591 ms; see below |
| `relay_failure` | Seed 5 | 2.16 at 0.84 | 1.11 at 0.88 | 382 ms, 414 ms; see below |
| `herd` | 40 homes, 120 ms, 1.5% | 1.50 at 0.85 | 1.13 at 0.88 | |
| `herd` | 30 homes, 44 ms, 1%, 80 ms buffers | 1.72 at 0.87 | 1.15 at 0.89 | See below |
| `herd` | 80 homes, 1% | 14.1 at 0.68 | 1.17 at 0.87 | |

Of ten networks with 4-25 homes and one office, seven are within 4% of the simulator. The others are
4 homes at 340 Mbit/s in all (1.70 against 1.09), and two with 25 homes behind 3 ms buffers (2.42 at
0.75 against 1.21, and 10.6 at 0.54 against 1.26).

## The worst generated scenarios

The 14 worst of `sweep.py --random 3001-3100`:

| Seed | Real | Simulated | Seed | Real | Simulated |
|---|---|---|---|---|---|
| 3063 | 6.14 at 0.87 | 7.15 at 0.89 | 3086 | 2.13 at 0.89 | 2.21 at 0.89 |
| 3013 | 2.62 at 0.82 | 3.55 at 0.79 | 3002 | 2.15 at 0.90 | 2.13 at 0.89 |
| 3015 | 3.44 at 0.83 | 3.39 at 0.86 | 3032 | 2.11 at 0.89 | 2.11 at 0.90 |
| 3059 | 3.21 at 0.90 | 3.11 at 0.92 | 3031 | 2.12 at 0.85 | 2.10 at 0.84 |
| 3088 | 2.92 at 0.72 | 2.93 at 0.73 | 3054 | 1.12 at 0.88 | 2.09 at 0.90 |
| 3062 | 3.36 at 0.80 | 2.28 at 0.81 | 3090 | 2.14 at 0.80 | 2.09 at 0.83 |
| 3072 | 1.34 at 0.87 | 2.25 at 0.87 | 3014 | 2.27 at 0.78 | 2.08 at 0.79 |

A headline near 2.1 means that over 1% of a label's requests needed a second round trip, so a run can
fall on either side of it.

## Where real processes were far worse: too few cores

The emulator's timing error was below 0.7 ms in all of these runs, so it does not reveal the condition:
the emulator has real-time priority and the daemons do not. The first guess was a regression. Runs of
28 s on an otherwise idle machine, with `/proc/PID/schedstat` sampled for 10 s, refuted it:

| `herd` on | 5829048 | 6e0f046 | Daemons at 6e0f046: cores used | Daemons waiting for a core, mean |
|---|---|---|---|---|
| 32 cores | 1.37 at 0.88 | 1.18 at 0.89 | 3.9 | 1.6 |
| 8 cores, beside the next | 1.32 at 0.36 | 2.16 at 0.80 | 3.1 | 3.0 |
| 4 cores | 1.81 at 0.30 | 5.10 at 0.54 | 2.2 | 5.7 |

`herd` needs over 5 cores: 44,000 wake-ups of daemons per second at 88 us each, 0.9 cores for the emulator
and 0.5 for the load generators. Short of them, the older commit gave up bulk and the newer one gives up
latency. Five confined copies at once were far worse: 21-28 at 0.45-0.50 on 8 cores, and 10-12 at 0.52 on 4.

| Rerun with more cores | 3 or 4 cores, machine full | 8 cores |
|---|---|---|
| `detour`, 200 Mbit/s | 2.84 | 1.24 (6e0f046) |
| `relay_failure`, 150 Mbit/s | 3.16 | 1.25 (c11cf50, as are the next) |
| `relay_failure`, ten homes | 1.91 | 1.12 |
| `relay_failure`, seed 5 | 2.16 | 1.11 |
| 4 homes at 340 Mbit/s | 1.70 | 1.16 |

Not explained: `herd` with 30 homes at 44 ms gave 2.06 on 10 cores that were mostly idle, with a p95 of
T - floor of only 12.7 ms. The other `herd` variants and the 25-home networks were not rerun with more cores.

## Host noise in the simulator

Headlines at 85f7f39 by `--wakeup-us` and `--timing-error-us`, beside the real medians at 75e755f:

| Scenario | Real | 0, 0 | 0, 100 | 25, 80 | 50, 100 | 100, 100 | 150, 100 |
|---|---|---|---|---|---|---|---|
| `bufferbloat` | 1.108 | 1.077 | 1.154 | 1.131 | 1.150 | 1.175 | 1.171 |
| `head_of_line` | 1.063 | 1.044 | 1.085 | 1.069 | 1.091 | 1.085 | 1.087 |
| `long_haul` | 1.026 | 1.011 | 1.027 | 1.026 | 1.026 | 1.026 | 1.029 |
| `detour` | 1.118 | 1.062 | 1.144 | 1.136 | 1.151 | 1.143 | 1.177 |
| `churn` | 1.254 | 1.170 | 1.374 | 1.241 | 1.263 | 1.315 | 1.341 |
| `slow_link` | 1.227 | 1.202 | 1.219 | 1.197 | 1.204 | 1.215 | 1.213 |
| `herd` | 1.238 | 1.141 | 1.248 | 1.188 | 1.204 | 1.199 | 1.202 |
| `last_mile` | 1.221 | 1.231 | 1.241 | 1.231 | 1.237 | 1.235 | 1.244 |
| `rate_drop` | 3.013 | 2.824 | 2.680 | 3.113 | 2.708 | 2.682 | 2.872 |
| `relay_failure` | 1.180 | 1.072 | 1.175 | 1.120 | 1.136 | 1.131 | 1.197 |

`--wakeup-us 25 --timing-error-us 80` is within about 5% everywhere. Without noise the simulator is up to 9% low.
