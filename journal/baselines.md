# Baselines

## Problem

A ratio to the floor means little until the alternatives are measured on the same emulator, and a
badly configured alternative flatters Vantage.

## Method

`./dev bench SCENARIO --system NAME`, loss on, on 12 cores of a busy virtual machine, with up to 11
runs side by side. The settings are in `docs/testbed.md`. Three figures in a cell are seeds 1, 2 and
3; one figure is seed 1 alone, so it carries no estimate of spread. "p99/floor" is the worst label's.
HAProxy equals BBR where the best route is direct and is mostly left out there.

The timing error is the worst p99 of the cell's runs. The values above 5 ms are seed-1 runs from
before the emulator had writer threads (`emulator.md`); the later runs were all below 2.3 ms.

| Scenario | System | p99/floor | Bulk Mbit/s | Goodput ratio | Slowest s | Failed | CPU s/GB | Timing error ms |
|---|---|---|---|---|---|---|---|---|
| `bufferbloat` | cubic | 26.4 | 11.5 | 0.26 | 1.4 | 0 | - | 2.0 |
| `bufferbloat` | bbr | 29.5 / 29.8 / 29.3 | 41.9 / 42.0 / 41.9 | 0.94 / 0.94 / 0.94 | 1.4 / 1.5 / 2.2 | 0 / 0 / 0 | - | 1.8 |
| `bufferbloat` | ssh | inf | 0.3 | 0.01 | inf | 1020 | - | 1.8 |
| `bufferbloat` | kcptun | 2.3 | 22.4 | 0.50 | 0.1 | 0 | 338 | 0.8 |
| `churn` | cubic | 12.0 | 6.1 | 0.07 | 1.1 | 0 | - | 1.6 |
| `churn` | bbr | 91.4 / 74.7 / 77.9 | 69.6 / 76.0 / 75.0 | 0.78 / 0.84 / 0.84 | 4.3 / 3.9 / 3.5 | 0 / 0 / 0 | - | 2.1 |
| `churn` | ssh | 53.9 | 3.8 | 0.04 | 1.5 | 0 | - | 2.0 |
| `churn` | kcptun | 4.1 | 33.7 | 0.38 | 0.2 | 0 | 258 | 1.9 |
| `detour` | cubic | 15.5 | 3.0 | 0.03 | 2.4 | 0 | - | 1.6 |
| `detour` | bbr | 80.0 | 13.1 | 0.11 | 21.0 | 0 | - | 1.2 |
| `detour` | haproxy | 16.7 / 16.8 / 16.1 | 85.7 / 85.9 / 85.6 | 0.75 / 0.75 / 0.75 | 2.0 / 1.8 / 1.7 | 0 / 0 / 0 | 13 / 10 / 11 | 33.4 |
| `detour` | ssh | inf | 0.8 | 0.01 | inf | 1383 | - | 1.6 |
| `detour` | kcptun | 2.6 | 47.7 | 0.42 | 0.3 | 0 | 287 | 2.1 |
| `head_of_line` | cubic | 16.7 | 2.1 | 0.02 | 2.3 | 0 | - | 2.5 |
| `head_of_line` | bbr | 20.8 / 21.2 / 21.0 | 81.7 / 81.7 / 81.4 | 0.91 / 0.91 / 0.91 | 3.7 / 2.8 / 5.1 | 0 / 0 / 0 | - | 1.9 |
| `head_of_line` | ssh | inf | 0.0 | 0.00 | inf | 4197 | - | 1.6 |
| `head_of_line` | kcptun | 1.9 | 51.0 | 0.57 | 0.2 | 0 | 221 | 0.8 |
| `herd` | cubic | 62.4 | 11.5 | 0.04 | 12.3 | 0 | - | 1.0 |
| `herd` | bbr | inf | 12.9 | 0.04 | inf | 445 | - | 1.9 |
| `herd` | haproxy | inf / 148.0 / inf | 28.6 / 27.6 / 28.0 | 0.09 / 0.09 / 0.09 | inf / inf / inf | 99 / 3 / 69 | 53 / 64 / 52 | 4.0 |
| `herd` | ssh | inf | 13.4 | 0.04 | inf | 416 | - | 1.0 |
| `herd` | kcptun | 33.8 | 15.4 | 0.05 | 3.5 | 0 | 1413 | 2.1 |
| `household` | cubic | 22.9 | 1.9 | 0.05 | 1.8 | 0 | - | 2.3 |
| `household` | bbr | 23.6 / 31.1 / 22.9 | 33.2 / 36.6 / 32.9 | 0.90 / 0.99 / 0.89 | 2.1 / 2.2 / 3.7 | 0 / 0 / 0 | - | 2.4 |
| `household` | ssh | inf | 0.1 | 0.00 | inf | 387 | - | 1.0 |
| `household` | kcptun | 7.6 | 18.1 | 0.49 | 0.6 | 0 | 351 | 1.3 |
| `last_mile` | cubic | 16.4 | 9.5 | 0.07 | 2.2 | 0 | - | 1.7 |
| `last_mile` | bbr | 27.9 / 28.7 / 29.4 | 132.6 / 133.2 / 133.4 | 0.93 / 0.93 / 0.93 | 4.9 / 4.5 / 5.0 | 0 / 0 / 0 | - | 99.9 |
| `last_mile` | ssh | inf | 0.5 | 0.00 | inf | 968 | - | 1.8 |
| `last_mile` | kcptun | 9.2 | 46.8 | 0.33 | 0.8 | 0 | 233 | 2.1 |
| `long_haul` | cubic | 8.1 | 0.4 | 0.00 | 4.5 | 0 | - | 1.6 |
| `long_haul` | bbr | 8.3 / 8.3 / 8.0 | 30.0 / 169.0 / 19.3 | 0.15 / 0.87 / 0.10 | 3.1 / 3.2 / 4.5 | 0 / 0 / 0 | - | 2.2 |
| `long_haul` | haproxy | 9.0 | 166.5 | 0.86 | 5.5 | 0 | - | 5.4 |
| `long_haul` | ssh | inf | 0.0 | 0.00 | inf | 2161 | - | 1.9 |
| `long_haul` | kcptun | 3.1 | 88.6 | 0.46 | 0.8 | 0 | 126 | 0.7 |
| `rate_drop` | cubic | 7.9 | 5.5 | 0.11 | 1.3 | 0 | - | 2.6 |
| `rate_drop` | bbr | 199.7 / 217.5 / 212.4 | 48.7 / 46.4 / 48.7 | 0.93 / 0.89 / 0.94 | inf / 23.6 / inf | 1 / 0 / 1 | - | 2.2 |
| `rate_drop` | ssh | inf | 0.1 | 0.00 | inf | 1457 | - | 1.7 |
| `rate_drop` | kcptun | 24.4 | 28.1 | 0.54 | 2.3 | 0 | 257 | 0.6 |
| `relay_failure` | cubic | 15.4 | 3.1 | 0.02 | 2.4 | 0 | - | 1.3 |
| `relay_failure` | bbr | 103.2 | 13.2 | 0.07 | inf | 1 | - | 1.3 |
| `relay_failure` | haproxy | inf / inf / inf | 48.4 / 51.0 / 49.2 | 0.27 / 0.28 / 0.27 | inf / inf / inf | 468 / 428 / 463 | 13 / 14 / 15 | 63.5 |
| `relay_failure` | ssh | inf | 0.6 | 0.00 | inf | 1658 | - | 1.8 |
| `relay_failure` | kcptun | 70.6 | 27.2 | 0.15 | 7.2 | 0 | 368 | 2.1 |
| `slow_link` | cubic | 13.8 | 16.6 | 0.35 | 2.2 | 0 | - | 1.2 |
| `slow_link` | bbr | 15.8 / 16.1 / 18.1 | 44.3 / 44.5 / 44.5 | 0.94 / 0.94 / 0.94 | 4.1 / 2.2 / 4.1 | 0 / 0 / 0 | - | 2.6 |
| `slow_link` | ssh | inf | 14.1 | 0.30 | inf | 3495 | - | 1.0 |
| `slow_link` | kcptun | 2.8 | 22.6 | 0.48 | 0.3 | 0 | 756 | 1.9 |

## Observations

- No alternative has both: those with a goodput ratio of 0.85 are at 8 to 217 times the floor, and
  kcptun, at 1.9 or more, uses at most 57% of the link.
- `ssh -L` collapses because one CUBIC connection under 1-2% loss carries less than the requests
  alone need, so its queue grows without limit.
- BBR on `long_haul` is bimodal: 19, 30, 167 and 169 Mbit/s in four runs of the same settings. We did
  not look for the cause. Compare against the good mode.
- In `relay_failure` at seed 1, HAProxy ended 58 streams early with a clean end of file. No other
  system truncated a stream there.

## Wrong first attempts

| Attempt | Result | Fix |
|---|---|---|
| All 11 kcptun runs at once on 12 cores | 97% CPU. `head_of_line` gave 63 at 4 Mbit/s, against 1.9 at 51 | At most five at once, and `herd` alone. A kcptun pair needs about one core here |
| One kcptun window for both directions, from the whole downlink | `churn` gave 1,170: three tunnels and an upload overfilled the home's links | A window per direction from the tunnel's share of each link: 4.1. `churn` and `slow_link` were run again; the other rows have the first rule, which differs there in the upload window only |
| The kernel's default 4 MB send buffer | Caps one connection at 128 Mbit/s over 250 ms | 64 MB limits for the TCP baselines |

## On an idle machine

These are the figures of `docs/performance.md`: one run each at seed 1, on 32 virtual cores that ran
nothing else. A TCP system had 2-4 cores and kcptun 6, or 28 in `herd`. The p99 timing error was at most
0.4 ms. A cell is the headline, the goodput ratio and the slowest request in seconds.

| Scenario | CUBIC | BBR | HAProxy | kcptun |
|---|---|---|---|---|
| `bufferbloat` | 26.2, 0.27, 1.2 | 29.1, 0.94, 1.4 | | 2.1, 0.51, 0.1 |
| `head_of_line` | 16.6, 0.02, 3.9 | 20.1, 0.92, 5.1 | | 1.7, 0.60, 0.2 |
| `long_haul` | 8.1, 0.00, 4.4 | 8.2, 0.87, 4.8 | | 3.3, 0.46, 0.9 |
| `detour` | 17.2, 0.03, 4.2 | 82.0, 0.12, 14.3 | 16.7, 0.75, 2.6 | 3.0, 0.42, 0.4 |
| `churn` | 11.9, 0.06, 1.1 | 73.8, 0.61, 2.8 | | 3.2, 0.38, 0.1 |
| `slow_link` | 13.7, 0.36, 2.2 | 15.6, 0.94, 1.7 | | 2.5, 0.48, 0.3 |
| `herd` | 66.6, 0.04, 20.0 | inf, 0.04, inf | inf, 0.09, inf | 34.4, 0.05, 4.6 |
| `last_mile` | 16.3, 0.07, 1.9 | 31.8, 0.93, 10.0 | | 9.5, 0.33, 0.8 |
| `household` | 22.7, 0.06, 2.0 | 19.5, 0.96, 2.0 | | 7.0, 0.50, 0.5 |
| `rate_drop` | 18.5, 0.11, 1.3 | 192.5, 0.91, 15.4 | | 24.6, 0.58, 2.3 |
| `relay_failure` | 17.2, 0.02, 4.2 | 107.0, 0.07, 20.0 | inf, 0.30, inf | 70.7, 0.16, 7.1 |

- BBR on `long_haul` was in its good mode on three seeds: 163-169 Mbit/s. On `churn` it reached 0.61,
  against 0.78-0.84 in the runs above.
- `ssh -L` ran on the first four scenarios only, and was infinite at 0.01 or less.
- kcptun took 211, 146, 104 and 219 CPU s/GB on those four. Vantage at e8d4f96 took 51, 31, 15 and 49.

## Earlier series of Vantage

[performance.md](../docs/internals/performance.md#real-processes-on-one-machine) has the current figures.

### Commit 6874b62 against 0.1.0

The median and range of `./dev bench NAME --seed N` for seeds 201 to 203, alternated with release 0.1.0
on the same seeds. The machine was a virtual machine with 32 AMD EPYC cores that ran nothing else, on a
shared host. Up to twelve scenarios ran side by side, each pinned to two to four cores, and `herd` to
eight. `shared_cpu` had all its daemons on one core. No request or stream failed, and no byte was wrong.

"Simulated" is the median of `vantage-sim` on the same seeds, with no CPU limit. A target in bold is missed.

| Scenario | p99 latency ratio | Goodput ratio | Target | 0.1.0 | Simulated |
|---|---|---|---|---|---|
| `bufferbloat` | 1.13 (1.10-1.66) | 0.90 (0.87-0.90) | 1.2 at 0.85 | 1.11 at 0.89 | 1.08 at 0.90 |
| `head_of_line` | 1.06 (1.05-1.38) | 0.88 (0.85-0.88) | 1.2 at 0.85 | 1.06 at 0.89 | 1.04 at 0.88 |
| `long_haul` | 1.02 (1.02-1.16) | 0.89 (0.86-0.90) | 1.2 at 0.85 | 1.02 at 0.91 | 1.02 at 0.89 |
| `detour` | 1.12 (1.09-1.49) | 0.87 (0.74-0.88) | 1.2 at 0.85 | 1.10 at 0.89 | 1.06 at 0.88 |
| `churn` | 1.35 (1.29-2.44) | 0.86 (0.85-0.87) | 1.35 at 0.80 | 1.26 at 0.87 | 1.19 at 0.87 |
| `slow_link` | 1.25 (1.22-1.35) | 0.89 (0.85-0.90) | 1.4 at 0.85 | 1.21 at 0.89 | 1.20 at 0.90 |
| `herd` | 1.20 (1.19-1.32) | 0.88 (0.85-0.89) | 1.35 at 0.85 | 1.30 at 0.86 | 1.14 at 0.89 |
| `last_mile` | 1.22 (1.20-2.20) | 0.90 (0.82-0.90) | 1.35 at 0.85 | 1.25 at 0.91 | 1.17 at 0.90 |
| `household` | 4.27 (4.27-4.31) | 0.88 (0.84-0.90) | 5 at 0.75 | 4.27 at 0.87 | 4.25 at 0.89 |
| `rate_drop` | 1.90 (1.23-1.97) | 0.88 (0.86-0.88) | Slowest 900 ms, at 0.80 | 1.34 at 0.88 | 1.17 at 0.89 |
| `relay_failure` | 1.13 (1.11-1.36) | 0.84 (0.79-0.86) | Slowest 500 ms, at 0.80 | 1.16 at 0.86 | 1.06 at 0.86 |
| `reordering` | 1.25 (1.22-1.54) | 0.90 (0.81-0.91) | 1.4 at 0.85 | 1.78 at 0.16 | 1.21 at 0.91 |
| `shaper` | 1.10 (1.09-1.40) | 0.87 (0.85-0.88) | 1.35 at 0.85 | 5.24 at 0.87 | 1.06 at 0.87 |
| `shared_core` | 1.13 (1.12-1.13) | 0.88 (0.88-0.88) | 1.2 **at 0.88** | 1.72 at 0.71 | 1.13 at 0.89 |
| `large_replies` | 1.32 (1.29-1.40) | 0.91 (0.90-0.91) | 1.5 at 0.85 | 4.21 at 0.94 | 1.29 at 0.92 |
| `wireless` | 2.45 (2.39-2.49) | 0.65 (0.64-0.65) | **1.3 times unloaded, at 0.72** | 2.70 at 0.60 | 2.18 at 0.64 |
| `shared_cpu` | 1.81 (1.59-1.82) | 0.57 (0.54-0.60) | **1.5 at 0.6** | 5.04 at 0.42 |  |
| `shapers/first_transfer` | 3.65 (2.85-4.97) | 0.85 (0.83-0.86) |  | 26.80 at 0.92 | 1.39 at 0.87 |

Other medians of the same runs. The lowest share is the slowest bulk stream's part of its fair rate.

| Scenario | Slowest request, ms | Lowest share | p99.9 of T / floor | p95 of T - floor, ms | Also, with the target in parentheses |
|---|---|---|---|---|---|
| `bufferbloat` | 88 | 0.90 | 2.06 | 4.6 |  |
| `head_of_line` | 175 | 0.88 | 2.08 | 3.8 |  |
| `long_haul` | 512 | 0.89 | 1.03 | 4.1 |  |
| `detour` | 196 | 0.84 | 1.15 | 8.1 |  |
| `churn` | 66 | 0.76 | 2.31 | 5.9 |  |
| `slow_link` | 167 | 0.88 | 1.37 | 12.5 | `input` 1.18 (1.4) |
| `herd` | 188 | 0.81 | 1.24 | 13.0 | Worst relay's throughput variation 0.06, but 0.19 in one run (0.1) |
| `last_mile` | 194 | 0.86 | 2.11 | 15.7 | Jitter 1.22 (1.35), policer 1.07 (1.35), bursty loss 1.11 (1.5) |
| `household` | 498 | 0.88 | 8.06 | 198.5 | 1.10 while alone (1.2) |
| `rate_drop` | 762 | 0.88 | 9.25 | 5.6 |  |
| `relay_failure` | 194 | 0.74 | 1.15 | 8.4 | Longest bulk stall 471 ms, but 758 in one run (700) |
| `reordering` | 131 | 0.89 | 1.29 | 19.9 |  |
| `shaper` | 104 | 0.84 | 1.37 | 1.4 |  |
| `shared_core` | 300 | 0.74 | 1.17 | 13.9 |  |
| `large_replies` | 154 | 0.91 | 1.53 | 23.2 | 10 KB 1.05 (1.2), 64 KB 1.14, 250 KB 1.32 |
| `wireless` | 168 | 0.62 | 2.98 | 50.1 | 1.2 times the p99 without bulk on the varying link, and 1.7 on Wi-Fi |
| `shared_cpu` | 111 | 0.34 | 2.31 | 23.2 |  |
| `shapers/first_transfer` | 205 | 0.77 | 5.04 | 5.8 | Behind the kernel's `tbf`. The homes of 20 and 100 Mbit/s have 1.2-1.6 |

What is missed:

- `shared_core` has a goodput ratio of 0.877, and `churn` is at its limit.
- On Wi-Fi, [no fixed rate](shapers_and_wireless.md) meets both `wireless` targets.
- In `shared_cpu` the core is full, and bulk [gives way](../docs/internals/overload.md) to requests.
- p95 of T - floor exceeds 15 ms with jitter, large replies, a full core or other programs' traffic.
- p99.9 exceeds 2.3, the target under independent loss, with cross traffic, a changing or unknown rate, and
  narrowly in `churn` and `shared_cpu`.

These figures need cores that run when asked. During seed 201 the host kept the virtual cores waiting for 294 s,
against 3 and 8 s in the other runs. That run is the bad end of most ranges, and it misses most targets.
`herd` has 65 daemons: with the test bed it [reaches](bulk_batching.md) a goodput ratio of about
0.86 on four cores and 0.76 on two.

### Other systems

The alternatives ran [once each](#on-an-idle-machine), separately, on the same
kind of machine.

| Scenario | Lowest p99 latency ratio | Most bulk |
|---|---|---|
| `bufferbloat` | kcptun 2.1 at 0.51 | BBR 29.1 at 0.94 |
| `head_of_line` | kcptun 1.7 at 0.60 | BBR 20.1 at 0.92 |
| `long_haul` | kcptun 3.3 at 0.46 | BBR 8.2 at 0.87 |
| `detour` | kcptun 3.0 at 0.42 | HAProxy 16.7 at 0.75 |
| `churn` | kcptun 3.2 at 0.38 | BBR 73.8 at 0.61 |
| `slow_link` | kcptun 2.5 at 0.48 | BBR 15.6 at 0.94 |
| `herd` | kcptun 34.4 at 0.05 | HAProxy infinite at 0.09 |
| `last_mile` | kcptun 9.5 at 0.33 | BBR 31.8 at 0.93 |
| `household` | kcptun 7.0 at 0.50 | BBR 19.5 at 0.96 |
| `rate_drop` | CUBIC 18.5 at 0.11 | BBR 192.5 at 0.91 |
| `relay_failure` | CUBIC 17.2 at 0.02 | HAProxy infinite at 0.30 |

### Against 0.2.1

`./dev bench NAME --seed N` for seeds 9401 to 9403, with 1761b07 and candidates for 0.3.0 in turn, on a virtual machine with 32 AMD EPYC cores. The scenarios of each
group ran side by side. Each cell has the p99 ratio and the goodput ratio of the three runs. Steal was at most 0.02 cores, but 0.13 in the second run of 0.2.1 in the second group.

| Scenario | Cores | 0.2.1 | 0.3.0 |
|---|---|---|---|
| **Commit 1d0474d9** | | | |
| `bufferbloat` | 4 | 1.10 at 0.90, 1.12 at 0.90, 1.11 at 0.90 | 1.10 at 0.91, 1.12 at 0.90, 1.12 at 0.90 |
| `head_of_line` | 4 | 1.05 at 0.88, 1.05 at 0.88, 1.05 at 0.88 | 1.05 at 0.89, 1.05 at 0.88, 1.05 at 0.89 |
| `long_haul` | 4 | 1.02 at 0.89, 1.02 at 0.89, 1.02 at 0.89 | 1.02 at 0.89, 1.02 at 0.90, 1.02 at 0.91 |
| `detour` | 4 | 1.09 at 0.88, 1.11 at 0.88, 1.15 at 0.87 | 1.11 at 0.89, 1.12 at 0.88, 1.11 at 0.88 |
| `churn` | 4 | 1.30 at 0.87, 1.29 at 0.87, 1.33 at 0.85 | 1.24 at 0.89, 1.26 at 0.86, 1.32 at 0.87 |
| `shared_core` | 4 | 1.13 at 0.88, 1.11 at 0.89, 1.12 at 0.88 | 1.14 at 0.88, 1.13 at 0.88, 1.12 at 0.88 |
| `firewalls/udp_blocked` | 4 | Has no TCP links | 3.74 at 0.87, 3.45 at 0.87, 3.54 at 0.87 |
| `region_degrades`, from 3 s after the change | 4 | Infinite at 0.73, 0.68, 0.73 | 1.52 at 0.84, 1.42 at 0.86, 1.46 at 0.87 |
| **Commit b6726287** | | | |
| `region_degrades`, from 3 s after the change | 16 | Infinite at 0.75, 0.67, 0.75 | 1.20 at 0.87, 1.22 at 0.85, 1.24 at 0.87 |
| Its refused or failed requests; longest bulk stall | | 8-9%; 5.6-11.4 s | None; 1.1-1.3 s |
| `herd` | 8 | 1.16 at 0.82, 1.23 at 0.85, 1.19 at 0.84 | 1.20 at 0.86, 1.21 at 0.76, 1.20 at 0.85 |
| `relay_failure` | 2 | 1.17 at 0.83, 1.27 at 0.71, 1.19 at 0.83 | 1.22 at 0.74, 1.20 at 0.83, 1.22 at 0.84 |
| `shaper` | 2 | 1.09 at 0.86, 1.14 at 0.87, 1.09 at 0.87 | 1.11 at 0.89, 1.07 at 0.87, 1.11 at 0.88 |
| `wireless` | 2 | 2.40 at 0.64, 2.75 at 0.67, 2.44 at 0.65 | 2.48 at 0.67, 2.30 at 0.67, 2.27 at 0.63 |
| `slow_link` | 2 | 1.23 at 0.90, 1.24 at 0.90, 1.23 at 0.90 | 1.24 at 0.90, 1.24 at 0.90, 1.25 at 0.90 |

`herd` and `relay_failure` each miss their goodput target in one run of 0.3.0, and the cause is not known. With its test bed, `region_degrades` needs six cores.

Behind `tbf`, `shapers/first_transfer` has 1.4 (1.28-1.50) at 0.86 over six other seeds at 2746643.

### Against 0.3.0

`./dev bench NAME --seed 9741`, three times, with 0.3.0 (ee61632f) and f3284607 in turn, on a virtual machine with 32 AMD EPYC cores. The scenarios ran side by side.
Steal was at most 0.02 cores per scenario, but 0.07 to 0.23 in the second run of 0.3.0. No request, stream or fetch failed.

| Scenario | Cores | 0.3.0 | f3284607 | CPU s/GB, 0.3.0 | f3284607 |
|---|---|---|---|---|---|
| `bufferbloat` | 2 | 1.12 at 0.90, 1.18 at 0.90, 1.12 at 0.91 | 1.12 at 0.90, 1.12 at 0.90, 1.12 at 0.90 | 43, 46, 43 | 42, 42, 41 |
| `head_of_line` | 2 | 1.05 at 0.89, 1.08 at 0.88, 1.05 at 0.88 | 1.05 at 0.89, 1.06 at 0.89, 1.06 at 0.88 | 27, 30, 28 | 27, 27, 27 |
| `detour` | 2 | 1.14 at 0.89, 1.16 at 0.88, 1.11 at 0.88 | 1.12 at 0.89, 1.15 at 0.88, 1.11 at 0.89 | 48, 55, 48 | 46, 46, 45 |
| `churn` | 2 | 1.38 at 0.88, 1.34 at 0.87, 1.30 at 0.87 | 1.30 at 0.87, 1.31 at 0.88, 1.31 at 0.88 | 34, 38, 34 | 33, 33, 31 |
| `slow_link` | 2 | 1.24 at 0.90, 1.23 at 0.90, 1.25 at 0.90 | 1.24 at 0.90, 1.25 at 0.91, 1.23 at 0.90 | 84, 99, 89 | 86, 85, 86 |
| `relay_failure` | 2 | 1.29 at 0.80, 2.66 at 0.72, 2.67 at 0.78 | 1.20 at 0.83, 1.29 at 0.85, 1.18 at 0.86 | 33, 42, 37 | 40, 39, 39 |
| Its slowest request, ms | | 493, 496, 493 | 114, 308, 117 | | |
| Its longest bulk stall, ms | | 579, 467, 521 | 343, 468, 634 | | |
| `herd` | 4 | 1.36 at 0.83, 1.43 at 0.81, 1.37 at 0.80 | 1.38 at 0.87, 1.48 at 0.86, 1.39 at 0.82 | 40, 43, 40 | 37, 37, 37 |
| `shared_cpu` | 1 + 3 | 1.91 at 0.49, 1.85 at 0.40, 1.76 at 0.50 | 1.39 at 0.58, 1.42 at 0.55, 1.41 at 0.57 | 21, 26, 21 | 17, 18, 17 |
| `release_day`: last home / bound | 8 | 1.29, 1.31, 1.29 | 1.26, 1.24, 1.24 | | |
| Its lookups | | 1.56, 1.58, 1.53 | 1.33, 1.33, 1.32 | | |
| Its 40 homes' daemons: cores; CPU s until the last copy | | 4.33, 4.39, 4.20; 140, 144, 136 | 2.46, 2.51, 2.41; 77, 78, 75 | | |

| `bench.throughput`, 16 cores, Gbit/s | 0.3.0 | f3284607 |
|---|---|---|
| Direct: total | 4.69, 2.60, 4.15 | 4.45, 3.80, 3.01 |
| Direct: per core of the sender | 3.31, 3.01, 3.02 | 3.53, 2.92, 2.72 |
| Direct: per core of the receiver | 4.90, 3.50, 4.50 | 4.52, 3.96, 3.11 |
| Relayed: total | 2.98, 3.14, 3.92 | 3.56, 2.75, 2.91 |
| Relayed: per core of the sender | 2.93, 2.52, 2.98 | 2.87, 2.40, 2.64 |
| Relayed: per core of the relay | 4.22, 3.61, 4.74 | 4.24, 3.19, 3.64 |
| Relayed: per core of the receiver | 4.03, 3.75, 4.37 | 3.97, 3.11, 3.07 |

Every median of the unshaped rates is 3 to 23% lower, but the ranges overlap. On four cores, both commits miss the latency target of `herd`.

`./dev bench --scale 0.166 studio/all_pull --seed 9742` had the whole machine:

| `all_pull`, 1,003 daemons | 0.3.0 | f3284607 |
|---|---|---|
| p99 ratio at goodput ratio | 1.49 at 0.84, 1.46 at 0.83, 1.42 at 0.84 | 1.71 at 0.84, 1.64 at 0.85, 1.66 at 0.85 |
| p99 ratio without a stall, worst label | 1.29, 1.37, 1.30 | 1.43, 1.35, 1.47 |
| Median ratio of `lookup` | 1.07, 1.07, 1.06 | 1.11, 1.10, 1.11 |
| Timing error p99, ms | 1.45, 0.86, 0.94 | 1.47, 1.38, 1.30 |
| Steal, cores | 0.75, 0.31, 0.36 | 0.55, 0.61, 0.53 |
| Cores of the median home | 0.008, 0.008, 0.008 | 0.009, 0.009, 0.009 |
| Cores of the median office | 0.35, 0.36, 0.35 | 0.38, 0.38, 0.37 |
| Run queue wait of the median office | 30%, 30%, 29% | 36%, 34%, 36% |

Its latency is worse in every pair. Steal does not explain that, since the run of 0.3.0 with the most steal has 1.49. [The cause is not known](wake_ups_on_one_machine.md).

## After the last fixes of 0.4.0

faa760c3 ran in turn with 0.3.0 on an otherwise idle machine with 32 cores, with seeds 4100 to 4102. The first four scenarios ran together, on eight cores each.

| p99 ratio at goodput ratio | 0.3.0 | faa760c3 |
|---|---|---|
| `bufferbloat` | 1.113 at 0.900, 1.108 at 0.904, 1.111 at 0.903 | 1.113 at 0.899, 1.109 at 0.904, 1.150 at 0.900 |
| `head_of_line` | 1.050 at 0.885, 1.050 at 0.884, 1.049 at 0.884 | 1.050 at 0.883, 1.050 at 0.885, 1.084 at 0.881 |
| `long_haul` | 1.020 at 0.878, 1.020 at 0.851, 1.021 at 0.898 | 1.022 at 0.875, 1.021 at 0.898, 1.029 at 0.891 |
| `detour` | 1.088 at 0.875, 1.082 at 0.886, 1.097 at 0.886 | 1.096 at 0.880, 1.085 at 0.886, 1.138 at 0.880 |
| Steal during those, s | 1.9, 0.4, 0.6 | 0.2, 0.5, 19.9 |
| `bench.fast_office`: Gbit/s; p99 of lookups in ms | 9.16; 7.9, 9.05; 9.2, 5.95; 11.2 | 8.81; 6.3, 8.82; 5.7, 8.16; 6.5 |
| Its steal, cores | 0.03, 0.01, 2.75 | 0.01, 0.02, 0.27 |

The main job is unchanged, except in the run with steal. The fast office carries 3% less, with faster lookups. No run had wrong data or an exited daemon, which
`bench.fast_office` had reported once for a build before 0.3.0. That report stays unexplained; the harness now keeps the logs of such a run.
