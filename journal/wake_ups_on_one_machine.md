# Why 1,003 daemons on one machine are slower than in 0.3.0

**Problem.** `studio/all_pull` at a scale of 0.166 has [a p99 of 1.64 to 1.71 floors](baselines.md), against 1.42 to 1.49 in 0.3.0 (known issue L17).
**It is not fixed.** No single suspect explains it, and nothing below was merged.

## Method

A virtual machine with 32 AMD EPYC cores ran a shortened scenario: a ramp of 14 s, 15 s of measurement, and 20 idle streams per home. Its cores were 79 to 86% busy,
so steal time matters as much as most variants. The variants were switches in a build of 9a2838de, with one run each on seed 9742. Rows are in the order of the runs.

| Variant | p99 at goodput ratio | Median excess of `lookup`, ms | Cores of all homes | Steal, cores |
|---|---|---|---|---|
| 0.3.0 | 1.55 at 0.845 | 7.2 | 12.4 | 0.02 |
| Unchanged | 2.11 at 0.823 | 15.5 | 13.7 | 1.39 |
| a. No `StallBuffer`, and the former credit | 2.07 at 0.807 | 12.0 | 13.4 | 0.87 |
| b. No offloading below 0.8 cores | 1.74 at 0.833 | 11.1 | 13.5 | 0.22 |
| c. The CPU's throttle follows the wait of events, as before 8a2658b8 | 1.76 at 0.843 | 11.5 | 13.4 | 0.14 |
| Time slices of 3 ms for the offices | 1.86 at 0.837 | 11.7 | 13.7 | 0.07 |
| The same for all daemons | 1.86 at 0.836 | 12.2 | 13.5 | 0.30 |
| No timer slack and no early read | 2.27 at 0.790 | 17.1 | 14.2 | 0.21 |
| a, b and c | 2.00 at 0.777 | 12.5 | 14.0 | 0.50 |
| A `StallBuffer` of at most 3 ms | 1.75 at 0.817 | 10.8 | 13.3 | 0.13 |
| 0.3.0 | 1.80 at 0.810 | 9.5 | 13.2 | 0.44 |
| Unchanged | 1.92 at 0.841 | 11.2 | 13.5 | 0.04 |

## A wrong guess: the homes' wake-ups

The homes seemed to take more CPU time for as many packets. With 56 homes and one office on three busy cores, in two pairs of runs:

| Per home and second | Wake-ups | System calls | CPU time, ms |
|---|---|---|---|
| 0.3.0 | 82 | 383 | 8.5 |
| 9a2838de | 118 | 553 | 11.3 |
| d. The early read of bulk only at a node that has sent bulk within 1 s | 133 | 608 | 11.4 |
| c and d | 85 | 363 | 8.0 |

So an office that waits for a core apparently no longer starts the `BatchGrid`, and its homes then wake for each burst. The candidate fix was d, with batching (but no limit)
by the wait of events at a node with many links. **It did not help 1,003 daemons:**

| Seed | 0.3.0: p99 at goodput; median excess; homes' cores; steal | The candidate |
|---|---|---|
| 9811 | 1.59 at 0.840; 8.1; 12.9; 0.03 | 1.79 at 0.838; 11.3; 13.3; 0.06 |
| 9812 | 1.99 at 0.796; 10.9; 14.2; 0.30 | 1.85 at 0.835; 13.1; 13.5; 0.61 |
| 9813 | 4.07 at 0.755; 10.7; 13.7; 2.27 | 2.92 at 0.701; 22.8; 10.6; 8.52 |

## What is left to try

With little steal, the median is 3 to 4 ms later, and the offices wait for a core for 50 to 52% of the time instead of 42 to 45%. The candidate was not run together with a or b.
No commit was bisected, not even b1dd1478. The median excess repeats far better than the p99, so a bisection should use it, and drop runs with over 0.2 cores of steal.
