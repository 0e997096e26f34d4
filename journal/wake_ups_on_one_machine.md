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

## A bisection

The same scenario ran on the commits of the speed work, in their order, on two machines. Each cell is one run: the median excess of `lookup` in ms, the cores of all homes, and the steal in cores.

| Commit | First machine | Second machine |
|---|---|---|
| 0.3.0 | 9.9, 13.9, 0.09; 10.0, 13.3, 0.08 | |
| b1dd1478, before that work | 12.0, 13.8, 0.92; 12.2, 13.7, 0.74 | |
| 3fc446f1 | 12.6, 12.8, 1.22; 11.9, 12.9, 0.38 | |
| 4f880183 | **8.7, 11.8, 0.19; 7.4, 11.4, 0.03** | 9.1, 11.1, 0.91 |
| ed4088a4 | | 8.2, 10.5, 3.27; 8.5, 10.0, 0.76 |
| 3f023742 | | 8.3, 9.4, 3.81; 7.9, 10.4, 0.54 |
| bdaa5571 | 15.2, 13.7, 0.52; 12.5, 12.5, 1.09 | 6.6, 9.2, 5.36; 10.1, 10.2, 1.83 |
| 0283a2d8 | 12.6, 12.9, 0.64; 14.3, 13.1, 0.19 | |
| 6d4e7560 | 20.1, 13.9, 0.89; 16.8, 13.6, 0.03 | |
| 767d8eb3 | 14.6, 13.5, 0.14; 14.6, 13.8, 0.25; 13.6, 13.7, 0.06 | 14.3, 12.6, 2.15 |
| The same, with acknowledgments of bulk on the bulk socket only while batching | | 10.4, 12.3, 0.54; 14.8, 12.1, 3.49 |

4f880183 is better than 0.3.0: a p99 of 1.69 to 1.96 at 0.84, against 1.84 to 1.87 at 0.80. 767d8eb3 has 2.05 to 2.70 at 0.80 to 0.82 on that machine.
The loss begins after 3f023742 and by 0283a2d8, and grows until 6d4e7560. The two machines disagree about bdaa5571, and the second had much steal.

## What is left to try

8a2658b8 is in the first interval, and 1fb96084 in the second: variants c and a above. Undoing both did not help, but only one run with steal tried that.
Each of them gains where hosts stall, as those of the runs at full size do, so neither was undone. Whatever the commit, the homes then take 2 more cores, and the offices wait behind them.
