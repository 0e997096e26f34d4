# Where the time and the link go

From `vantage-sim SCENARIO --budget`, seed 1.

## The busiest link, in percent of its capacity

| Scenario | Bulk | Requests | Headers | Repair | Resent | Control | Idle |
|---|---|---|---|---|---|---|---|
| `bufferbloat` | 80.9 | 10.7 | 5.0 | 2.4 | 0.8 | 0.1 | 0.0 |
| `head_of_line` | 80.0 | 10.5 | 5.1 | 2.7 | 1.6 | 0.0 | 0.0 |
| `long_haul` | 88.5 | 2.7 | 5.1 | 0.9 | 2.7 | 0.0 | 0.0 |
| `detour` (the relay) | 84.7 | 5.7 | 5.0 | 1.4 | 0.9 | 0.8 | 1.6 |
| `churn` | 85.3 | 3.4 | 4.8 | 0.5 | 0.8 | 0.2 | 5.1 |
| `slow_link` | 85.9 | 5.8 | 5.7 | 1.2 | 0.9 | 0.4 | 0.2 |

Headers are the largest item, and IP, UDP and the end-to-end tag are 44 bytes of them. Resent data
equals the path's loss. Idle time is the headroom of the shaper and the allocator, and in `churn` the
ramps of arriving pulls.

## Milliseconds above the floor

| Scenario | p50 | p99 | Queue target | Largest other item, inferred from the slowest requests |
|---|---|---|---|---|
| `bufferbloat` | 2.6 | 5.0 | 1.2 | A pulse, or a second reply just ahead |
| `head_of_line` | 2.3 | 3.9 | 1.0 | The same |
| `long_haul` | 2.2 | 2.8 | 0.9 | The same |
| `detour` | 4.4 | 7.3 | 1.0 on each hop | The relay's uplink |
| `churn` | 1.6 | 5.5 | 1.1 | A pull that starts |
| `slow_link` | 6.0 | 20.6 | 2.5 | A second reply, which takes 16 ms |

The rest of the median is the 1 ms pacing batch and the serialization of headers. Real processes add
1-2.5 ms of wake-ups in the load generator, two daemons and the emulator. That decides `churn`, whose
floor is 26 ms.
