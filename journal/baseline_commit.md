# The baseline commit

The tag `baseline` (01bfb44) is the first commit that met the first milestone. Later commits are
compared with it, so that a new feature cannot cost latency or goodput unnoticed.

## Figures when tagged

Real processes on 8-core virtual machines. No stream failed or was corrupt.

| Scenario | Loss | p99 T/R | Headline | Goodput ratio |
|---|---|---|---|---|
| `bufferbloat` | Off | 1.30 | 1.25 | 0.94 |
| `head_of_line` | Off | 1.16 | 1.15 | 0.94 |
| `detour` | Off | 1.15 | 1.14 | 0.84 |
| `long_haul` | On | | 1.03 | 0.91 |
| `slow_link` | On | | 1.26 | 0.92 |
| `churn` | On | | 1.59 | 0.85 |

## Method of the comparisons

The two commits ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores and
Linux 6.18 that ran nothing else. One run is `./dev bench NAME` with default settings and loss on: ten
scenarios side by side, each under `taskset` on its own three cores, and then `herd` alone. A cell is
the headline, the goodput ratio, the lowest share and the slowest request in ms.

## Comparison with 77be35c

| Scenario | Run 1: `baseline` | Run 2: 77be35c | Run 3: `baseline` | Run 4: 77be35c | Run 5: `baseline` | Run 6: 77be35c |
|---|---|---|---|---|---|---|
| `bufferbloat` | 1.156, 0.915, 0.91, 95 | 1.423, 0.883, 0.88, 91 | 1.145, 0.915, 0.91, 93 | 1.150, 0.915, 0.91, 95 | 1.155, 0.915, 0.91, 93 | 1.146, 0.915, 0.91, 93 |
| `head_of_line` | 1.067, 0.893, 0.89, 175 | 1.210, 0.840, 0.84, 175 | 1.060, 0.895, 0.89, 176 | 1.062, 0.893, 0.89, 173 | 1.057, 0.894, 0.89, 174 | 1.042, 0.881, 0.88, 171 |
| `long_haul` | 1.018, 0.902, 0.90, 514 | 1.062, 0.851, 0.85, 513 | 1.016, 0.911, 0.91, 514 | 1.011, 0.869, 0.87, 512 | 1.017, 0.906, 0.91, 510 | 1.023, 0.897, 0.90, 509 |
| `detour` | 1.142, 0.898, 0.69, 107 | 1.309, 0.810, 0.78, 199 | 1.124, 0.902, 0.71, 207 | 1.120, 0.901, 0.89, 202 | 1.119, 0.876, 0.76, 203 | 1.116, 0.904, 0.87, 197 |
| `churn` | 1.388, 0.892, 0.82, 45 | 1.673, 0.863, 0.81, 69 | 1.396, 0.860, 0.73, 62 | 1.444, 0.878, 0.82, 60 | 1.552, 0.869, 0.71, 59 | 1.286, 0.890, 0.77, 61 |
| `slow_link` | 1.269, 0.916, 0.91, 175 | 1.255, 0.902, 0.90, 155 | 1.248, 0.917, 0.91, 172 | 1.243, 0.915, 0.91, 175 | 1.253, 0.917, 0.91, 174 | 1.246, 0.916, 0.91, 182 |
| `herd` | 1.771, 0.854, 0.79, 178 | 1.183, 0.879, 0.83, 222 | 1.526, 0.871, 0.84, 204 | 1.140, 0.884, 0.80, 189 | 1.633, 0.842, 0.81, 207 | 1.697, 0.868, 0.73, 185 |
| `last_mile` | 1.266, 0.907, 0.88, 190 | 1.291, 0.787, 0.72, 193 | 1.250, 0.911, 0.89, 185 | 1.256, 0.915, 0.89, 191 | 1.263, 0.913, 0.89, 192 | 1.257, 0.908, 0.89, 186 |
| `household` | 4.277, 0.848, 0.85, 266 | 4.302, 0.851, 0.85, 269 | 4.272, 0.816, 0.82, 267 | 4.270, 0.892, 0.89, 268 | 4.277, 0.843, 0.84, 267 | 4.262, 0.872, 0.87, 265 |
| `rate_drop` | 3.505, 0.876, 0.88, 837 | 3.404, 0.795, 0.79, 786 | 3.405, 0.864, 0.86, 830 | 4.797, 0.869, 0.87, 947 | 5.459, 0.865, 0.86, 975 | 4.614, 0.869, 0.87, 936 |
| `relay_failure` | 1.368, 0.733, 0.63, 332 | 1.442, 0.689, 0.58, 375 | 1.684, 0.735, 0.64, 345 | 1.175, 0.881, 0.66, 383 | 1.884, 0.804, 0.69, 326 | 1.215, 0.883, 0.76, 393 |

- No request or stream failed or was corrupt in any run.
- The virtual CPUs waited for the host for 12, 158, 2, 4, 1 and 4 s in runs 1 to 6. Run 2 is
  77be35c's worst in most scenarios, and is included in the medians.
- `relay_failure` improved: the median headline from 1.68 to 1.22, and the goodput ratio from 0.74 to
  0.88. Its slowest request rose from 332 to 383 ms.
- The goodput ratio of `long_haul` fell from 0.91 to 0.87, below the baseline's range in every run.
- A whole run took 787 CPU seconds (753-793) against 915 (905-938), test bed included.
- A bug in the script that summarized the reports lost the other metrics of these runs.

## Comparison with 3c84651

To save time, `herd` ran only on 3c84651.

| Scenario | Run 1: `baseline` | Run 2: 3c84651 | Run 3: `baseline` | Run 4: 3c84651 | Run 5: `baseline` | Run 6: 3c84651 |
|---|---|---|---|---|---|---|
| `bufferbloat` | 1.375, 0.901, 0.90, 92 | 1.248, 0.906, 0.90, 70 | 1.153, 0.916, 0.91, 94 | 1.154, 0.915, 0.91, 94 | 1.152, 0.914, 0.91, 92 | 1.139, 0.915, 0.91, 49 |
| `head_of_line` | 1.180, 0.874, 0.87, 173 | 1.169, 0.876, 0.88, 188 | 1.068, 0.894, 0.89, 176 | 1.044, 0.883, 0.88, 169 | 1.062, 0.895, 0.89, 175 | 1.065, 0.894, 0.89, 172 |
| `long_haul` | 1.049, 0.896, 0.90, 509 | 1.043, 0.816, 0.82, 515 | 1.020, 0.909, 0.91, 514 | 1.036, 0.898, 0.90, 511 | 1.016, 0.911, 0.91, 513 | 1.015, 0.889, 0.89, 511 |
| `detour` | 1.341, 0.835, 0.52, 150 | 1.224, 0.841, 0.83, 131 | 1.128, 0.859, 0.84, 108 | 1.113, 0.900, 0.89, 201 | 1.149, 0.867, 0.84, 208 | 1.118, 0.900, 0.51, 103 |
| `churn` | 1.754, 0.864, 0.79, 54 | 1.476, 0.882, 0.77, 47 | 1.370, 0.884, 0.75, 38 | 1.293, 0.887, 0.80, 64 | 1.325, 0.888, 0.75, 60 | 1.536, 0.892, 0.79, 52 |
| `slow_link` | 1.261, 0.914, 0.91, 175 | 1.256, 0.913, 0.91, 174 | 1.245, 0.916, 0.91, 174 | 1.245, 0.916, 0.91, 174 | 1.260, 0.916, 0.91, 178 | 1.244, 0.916, 0.91, 172 |
| `herd` | - | 1.203, 0.874, 0.82, 180 | - | 1.309, 0.884, 0.85, 191 | - | 1.333, 0.877, 0.83, 335 |
| `last_mile` | 2.195, 0.893, 0.87, 268 | 1.248, 0.885, 0.87, 186 | 2.106, 0.911, 0.88, 183 | 1.245, 0.911, 0.88, 186 | 1.255, 0.905, 0.88, 190 | 1.245, 0.912, 0.89, 191 |
| `household` | 4.306, 0.827, 0.83, 499 | 4.265, 0.885, 0.88, 264 | 4.268, 0.813, 0.81, 265 | 4.274, 0.878, 0.88, 266 | 4.262, 0.798, 0.80, 515 | 4.268, 0.876, 0.88, 267 |
| `rate_drop` | 4.383, 0.872, 0.87, 905 | 4.648, 0.870, 0.87, 916 | 5.482, 0.865, 0.86, 1015 | 5.514, 0.867, 0.86, 999 | 3.197, 0.867, 0.86, 836 | 5.372, 0.880, 0.88, 977 |
| `relay_failure` | 1.519, 0.728, 0.45, 363 | 1.247, 0.810, 0.78, 269 | 1.482, 0.727, 0.67, 285 | 1.173, 0.887, 0.82, 385 | 1.302, 0.819, 0.80, 226 | 1.190, 0.881, 0.79, 388 |

- No request or stream failed or was corrupt in any run, and no daemon exited.
- The virtual CPUs waited for the host for 82, 101, 3, 2, 3 and 4 s in runs 1 to 6. The p99 timing
  error of the ten parallel scenarios was 1.2-2.4 ms in runs 1 and 2, and at most 0.27 ms in the others.
- Better than the baseline in both comparisons: the headline and goodput ratio of `relay_failure`, and
  the goodput ratio of `household`. The median bulk stall of `relay_failure` fell from 1,431 to 470 ms.
- Worse in both, by the median: the goodput ratio of `long_haul`, the headline of `churn`, and the
  slowest request of `rate_drop` and of `relay_failure`. All four ranges overlap the baseline's here.

## 5829048 against 75e755f

An intermediate check, not against the baseline. `herd` had 20 cores, beside four runs with `--no-loss`.

| Scenario | Run 1: 5829048 | Run 2: 75e755f | Run 3: 5829048 | Run 4: 75e755f | Run 5: 5829048 | Run 6: 75e755f |
|---|---|---|---|---|---|---|
| `bufferbloat` | 1.146, 0.914, 0.91, 93 | 1.108, 0.890, 0.89, 90 | 1.146, 0.915, 0.91, 92 | 1.122, 0.890, 0.89, 92 | 1.137, 0.915, 0.91, 91 | 1.105, 0.892, 0.89, 48 |
| `head_of_line` | 1.061, 0.895, 0.89, 172 | 1.063, 0.894, 0.89, 175 | 1.060, 0.894, 0.89, 175 | 1.060, 0.895, 0.89, 173 | 1.064, 0.888, 0.89, 173 | 1.065, 0.894, 0.89, 175 |
| `long_haul` | 1.016, 0.898, 0.90, 511 | 1.038, 0.901, 0.90, 511 | 1.013, 0.898, 0.90, 512 | 1.013, 0.898, 0.90, 511 | 1.018, 0.898, 0.90, 511 | 1.026, 0.897, 0.90, 511 |
| `detour` | 1.113, 0.899, 0.87, 103 | 1.127, 0.897, 0.78, 107 | 1.115, 0.901, 0.79, 200 | 1.113, 0.896, 0.89, 105 | 1.115, 0.901, 0.88, 201 | 1.118, 0.893, 0.89, 107 |
| `churn` | 1.402, 0.890, 0.78, 60 | 1.270, 0.878, 0.76, 36 | 1.635, 0.887, 0.74, 60 | 1.241, 0.867, 0.78, 34 | 1.264, 0.887, 0.80, 35 | 1.254, 0.881, 0.76, 34 |
| `slow_link` | 1.248, 0.915, 0.91, 172 | 1.227, 0.891, 0.89, 171 | 1.243, 0.915, 0.91, 167 | 1.229, 0.891, 0.89, 167 | 1.244, 0.916, 0.91, 171 | 1.214, 0.892, 0.89, 157 |
| `herd` | 1.255, 0.873, 0.81, 227 | 1.381, 0.878, 0.66, 194 | 1.335, 0.875, 0.79, 183 | 1.238, 0.867, 0.81, 166 | 1.685, 0.854, 0.82, 334 | 1.205, 0.874, 0.72, 179 |
| `last_mile` | 1.279, 0.911, 0.89, 197 | 1.251, 0.900, 0.88, 296 | 1.249, 0.912, 0.88, 194 | 1.211, 0.892, 0.87, 262 | 1.264, 0.915, 0.89, 184 | 1.221, 0.901, 0.88, 184 |
| `household` | 4.270, 0.886, 0.89, 267 | 4.276, 0.858, 0.86, 497 | 4.271, 0.876, 0.88, 264 | 4.326, 0.891, 0.89, 496 | 4.274, 0.885, 0.88, 510 | 4.267, 0.875, 0.87, 266 |
| `rate_drop` | 4.399, 0.868, 0.87, 917 | 3.059, 0.884, 0.88, 840 | 3.948, 0.868, 0.87, 889 | 2.990, 0.887, 0.89, 813 | 4.481, 0.866, 0.86, 911 | 3.013, 0.887, 0.89, 847 |
| `relay_failure` | 1.192, 0.881, 0.83, 311 | 1.180, 0.876, 0.81, 382 | 1.181, 0.879, 0.83, 293 | 1.209, 0.871, 0.86, 309 | 1.124, 0.887, 0.84, 120 | 1.162, 0.877, 0.86, 130 |

- No request or stream failed or was corrupt. The p99 timing error was 0.23-0.28 ms, and 0.27-0.53 ms in `herd`.
- `churn` and `rate_drop` came within their targets. The cost is 2.4 points of goodput in `bufferbloat`
  and `slow_link`, where a lone link stays under its capacity.

## Comparison with e8d4f96

These are the figures of `docs/performance.md`.

| Scenario | Run 1: `baseline` | Run 2: e8d4f96 | Run 3: `baseline` | Run 4: e8d4f96 | Run 5: `baseline` | Run 6: e8d4f96 |
|---|---|---|---|---|---|---|
| `bufferbloat` | 1.146, 0.914, 0.91, 92 | 1.115, 0.891, 0.89, 79 | 1.161, 0.915, 0.91, 52 | 1.121, 0.891, 0.89, 79 | 1.150, 0.915, 0.91, 93 | 1.114, 0.891, 0.89, 51 |
| `head_of_line` | 1.063, 0.895, 0.89, 172 | 1.061, 0.893, 0.89, 175 | 1.064, 0.895, 0.89, 174 | 1.066, 0.894, 0.89, 181 | 1.059, 0.894, 0.89, 175 | 1.063, 0.894, 0.89, 172 |
| `long_haul` | 1.018, 0.902, 0.90, 524 | 1.019, 0.905, 0.90, 511 | 1.044, 0.909, 0.91, 512 | 1.019, 0.911, 0.91, 511 | 1.028, 0.909, 0.91, 513 | 1.018, 0.909, 0.91, 512 |
| `detour` | 1.139, 0.859, 0.80, 208 | 1.107, 0.896, 0.87, 194 | 1.152, 0.847, 0.83, 198 | 1.118, 0.895, 0.88, 196 | 1.133, 0.896, 0.70, 198 | 1.086, 0.880, 0.88, 100 |
| `churn` | 1.326, 0.884, 0.75, 37 | 1.252, 0.878, 0.75, 35 | 1.317, 0.884, 0.77, 37 | 1.241, 0.884, 0.76, 34 | 1.465, 0.880, 0.72, 80 | 1.250, 0.876, 0.76, 71 |
| `slow_link` | 1.267, 0.916, 0.91, 170 | 1.222, 0.891, 0.89, 169 | 1.236, 0.917, 0.91, 171 | 1.218, 0.892, 0.89, 177 | 1.237, 0.917, 0.91, 176 | 1.221, 0.891, 0.89, 168 |
| `herd` | 1.680, 0.859, 0.84, 212 | 1.205, 0.885, 0.60, 198 | 1.900, 0.832, 0.81, 188 | 1.217, 0.879, 0.84, 185 | 1.914, 0.802, 0.75, 259 | 1.214, 0.880, 0.84, 182 |
| `last_mile` | 1.246, 0.908, 0.88, 186 | 1.238, 0.902, 0.88, 201 | 1.236, 0.911, 0.89, 174 | 1.281, 0.905, 0.88, 177 | 1.238, 0.911, 0.88, 190 | 1.265, 0.907, 0.88, 187 |
| `household` | 4.253, 0.819, 0.82, 516 | 4.277, 0.881, 0.88, 270 | 4.267, 0.863, 0.86, 523 | 4.275, 0.870, 0.87, 497 | 4.263, 0.831, 0.83, 477 | 4.268, 0.868, 0.87, 266 |
| `rate_drop` | 4.734, 0.869, 0.87, 929 | 3.024, 0.879, 0.88, 851 | 4.614, 0.898, 0.90, 913 | 3.042, 0.886, 0.89, 831 | 4.200, 0.867, 0.87, 891 | 3.042, 0.880, 0.88, 879 |
| `relay_failure` | 1.464, 0.754, 0.71, 325 | 1.215, 0.875, 0.86, 376 | 1.476, 0.675, 0.66, 300 | 1.149, 0.861, 0.84, 108 | 1.471, 0.785, 0.72, 322 | 1.126, 0.873, 0.86, 200 |

- No request or stream failed or was corrupt in any run, and no daemon exited.
- The virtual CPUs waited for the host for 7, 9, 23, 9, 3 and 2 s in runs 1 to 6. The p99 timing error
  was at most 0.48 ms, except in the baseline's `herd`, where it was 7-10 ms. Each commit ran on its own
  emulator, so part of the gain in `herd` may be the test bed's.
- Better, outside the baseline's range: the headlines of `bufferbloat`, `detour`, `churn`, `slow_link`,
  `herd`, `rate_drop` and `relay_failure`; the goodput ratios of `herd`, `household` and `relay_failure`;
  and the slowest request of `rate_drop` (851 ms against 913). The bulk stall of `relay_failure` fell
  from 622 to 388 ms.
- Worse, outside that range: the goodput ratios of `bufferbloat` (0.89 against 0.92) and `slow_link` (0.89
  against 0.92), and by under 0.01 those of `churn` and `last_mile`; the headline of `last_mile` (1.27
  against 1.24), and that of `household` by 0.01. One run of `herd` had a lowest share of 0.60.
- A whole run took 752 CPU seconds (743-787) against 928 (925-958), test bed included.
- Simulated at this commit and left out of `docs/performance.md`: `cases/nat` has a headline of 16.5 at
  0.91, which was not investigated, and `cases/overload` refuses requests by design.

## 657815f alone

A check after the failover and overload fixes that followed e8d4f96. Same method, but not alternated.

| Scenario | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `bufferbloat` | 1.113, 0.890, 0.89, 93 | 1.109, 0.890, 0.89, 89 | 1.115, 0.891, 0.89, 93 |
| `head_of_line` | 1.060, 0.886, 0.89, 175 | 1.061, 0.894, 0.89, 173 | 1.075, 0.894, 0.89, 173 |
| `long_haul` | 1.020, 0.911, 0.91, 512 | 1.020, 0.903, 0.90, 510 | 1.028, 0.907, 0.91, 514 |
| `detour` | 1.115, 0.894, 0.88, 195 | 1.108, 0.894, 0.87, 196 | 1.121, 0.894, 0.89, 196 |
| `churn` | 1.241, 0.875, 0.76, 34 | 1.250, 0.875, 0.76, 60 | 1.321, 0.879, 0.76, 60 |
| `slow_link` | 1.220, 0.891, 0.89, 170 | 1.222, 0.891, 0.89, 165 | 1.209, 0.891, 0.89, 154 |
| `herd` | 1.218, 0.879, 0.85, 132 | 1.425, 0.874, 0.83, 187 | 1.210, 0.883, 0.83, 180 |
| `last_mile` | 1.220, 0.905, 0.88, 171 | 1.267, 0.902, 0.88, 187 | 1.258, 0.904, 0.88, 188 |
| `household` | 4.275, 0.865, 0.86, 267 | 4.277, 0.869, 0.87, 266 | 4.272, 0.872, 0.87, 266 |
| `rate_drop` | 3.613, 0.886, 0.89, 899 | 3.062, 0.885, 0.88, 872 | 3.084, 0.883, 0.88, 862 |
| `relay_failure` | 1.210, 0.858, 0.85, 388 | 1.172, 0.872, 0.86, 386 | 1.329, 0.866, 0.51, 378 |

- Nothing failed. Every median meets its target, but one run of `herd` does not.
- `relay_failure` had a p99.9 of 4.1-4.2 in all three runs, against one of three at e8d4f96. Its bulk
  stalled for 363, 398 and 578 ms.
- Generated scenario 5162, which gave 11.95 once at e8d4f96, gave 2.17-2.21 in five runs, like the simulator.

## Comparison with 9a76098

| Scenario | Run 1: `baseline` | Run 2: 9a76098 | Run 3: `baseline` | Run 4: 9a76098 | Run 5: `baseline` | Run 6: 9a76098 |
|---|---|---|---|---|---|---|
| `bufferbloat` | 1.150, 0.914, 0.91, 51 | 1.107, 0.891, 0.89, 90 | 1.152, 0.915, 0.91, 97 | 1.108, 0.890, 0.89, 90 | 1.167, 0.915, 0.91, 93 | 1.106, 0.893, 0.89, 48 |
| `head_of_line` | 1.057, 0.894, 0.89, 182 | 1.059, 0.896, 0.89, 172 | 1.063, 0.895, 0.89, 174 | 1.065, 0.894, 0.89, 174 | 1.075, 0.894, 0.89, 175 | 1.061, 0.895, 0.89, 176 |
| `long_haul` | 1.017, 0.909, 0.91, 513 | 1.019, 0.902, 0.90, 509 | 1.019, 0.911, 0.91, 512 | 1.018, 0.902, 0.90, 512 | 1.016, 0.909, 0.91, 510 | 1.016, 0.896, 0.90, 514 |
| `detour` | 1.128, 0.890, 0.70, 108 | 1.121, 0.892, 0.85, 197 | 1.111, 0.896, 0.81, 200 | 1.102, 0.886, 0.87, 195 | 1.118, 0.899, 0.76, 204 | 1.090, 0.893, 0.88, 193 |
| `churn` | 1.332, 0.881, 0.79, 68 | 1.259, 0.877, 0.75, 35 | 1.311, 0.878, 0.75, 37 | 1.265, 0.874, 0.76, 60 | 1.428, 0.888, 0.84, 60 | 1.237, 0.877, 0.76, 61 |
| `slow_link` | 1.251, 0.916, 0.91, 174 | 1.213, 0.892, 0.89, 162 | 1.247, 0.916, 0.91, 181 | 1.214, 0.892, 0.89, 171 | 1.236, 0.916, 0.91, 171 | 1.214, 0.892, 0.89, 172 |
| `last_mile` | 1.254, 0.903, 0.88, 186 | 1.233, 0.907, 0.89, 183 | 1.238, 0.908, 0.88, 190 | 1.223, 0.907, 0.89, 186 | 1.251, 0.911, 0.88, 175 | 1.221, 0.906, 0.88, 185 |
| `household` | 4.284, 0.828, 0.83, 270 | 4.272, 0.867, 0.87, 269 | 4.274, 0.805, 0.80, 265 | 4.273, 0.866, 0.87, 266 | 4.269, 0.862, 0.86, 264 | 4.262, 0.875, 0.87, 266 |
| `rate_drop` | 3.581, 0.875, 0.87, 838 | 3.047, 0.883, 0.88, 803 | 5.255, 0.865, 0.86, 982 | 3.019, 0.886, 0.89, 826 | 3.540, 0.867, 0.87, 850 | 3.052, 0.883, 0.88, 852 |
| `relay_failure` | 1.331, 0.808, 0.68, 315 | 1.155, 0.862, 0.84, 377 | 1.440, 0.727, 0.71, 332 | 1.139, 0.875, 0.86, 194 | 1.421, 0.792, 0.70, 349 | 1.137, 0.875, 0.86, 201 |
| `herd` | 1.575, 0.855, 0.80, 185 | 1.169, 0.891, 0.82, 101 | 2.115, 0.757, 0.65, 198 | 1.175, 0.889, 0.79, 103 | 1.942, 0.837, 0.75, 222 | 1.181, 0.887, 0.84, 102 |

- Nothing failed, and every run of 9a76098 met its row. The virtual CPUs waited for the host for 3, 2, 12, 10, 2
  and 3 s. In run 3 the emulator was 22 ms late in `herd`.
- Worse than the baseline, outside its range: the goodput ratios of `bufferbloat` and `slow_link` (0.89
  against 0.92), of `long_haul` (0.90 against 0.91), and of `churn` by under 0.01.
- In `herd` the emulator now has a core of its own, which the baseline's test bed does not give it.
- A whole run took 724 CPU seconds (721-733) against 914 (906-916), test bed included.
- `cases/nat` has a headline of 16 because its floor is a direct path that two symmetric NATs cannot use.

## 5d3af91 against release 0.1.0

The commits ran alternately on seeds 101 to 103, both under the test bed of 5d3af91, by the method in
[baselines.md](baselines.md#earlier-series-of-vantage). A cell is the p99 latency ratio and
the goodput ratio. The virtual cores waited for the host for 3, 61 and 2 s in the runs of 0.1.0, and for 19,
30 and 1 s in the others, of 4,400 core-seconds each.

| Scenario | 0.1.0: 101 | 102 | 103 | 5d3af91: 101 | 102 | 103 |
|---|---|---|---|---|---|---|
| `bufferbloat` | 1.11, 0.885 | 1.14, 0.879 | 1.12, 0.886 | 1.13, 0.892 | 1.13, 0.892 | 1.12, 0.897 |
| `head_of_line` | 1.06, 0.893 | 1.07, 0.891 | 1.06, 0.893 | 1.06, 0.878 | 1.06, 0.876 | 1.05, 0.878 |
| `long_haul` | 1.02, 0.903 | 1.02, 0.907 | 1.03, 0.905 | 1.06, 0.878 | 1.06, 0.886 | 1.04, 0.892 |
| `detour` | 1.12, 0.893 | 1.13, 0.887 | 1.11, 0.891 | 1.14, 0.864 | 1.15, 0.867 | 1.10, 0.881 |
| `churn` | 1.26, 0.872 | 1.27, 0.877 | 1.25, 0.877 | 1.36, 0.862 | 1.29, 0.866 | 1.25, 0.871 |
| `slow_link` | 1.21, 0.890 | 1.23, 0.891 | 1.23, 0.891 | 1.21, 0.897 | 1.24, 0.896 | 1.23, 0.896 |
| `herd` | 1.19, 0.889 | 1.18, 0.887 | 1.17, 0.888 | 1.23, 0.883 | 1.21, 0.884 | 1.20, 0.849 |
| `last_mile` | 1.24, 0.905 | 1.22, 0.901 | 1.24, 0.901 | 1.21, 0.890 | 1.20, 0.893 | 1.22, 0.900 |
| `household` | 4.28, 0.853 | 4.28, 0.864 | 4.27, 0.858 | 4.27, 0.867 | 4.28, 0.869 | 4.28, 0.880 |
| `rate_drop` | 2.90, 0.859 | 3.98, 0.820 | 3.40, 0.879 | 2.71, 0.881 | 5.29, 0.876 | 3.66, 0.881 |
| `relay_failure` | 1.29, 0.866 | 1.45, 0.841 | 1.21, 0.864 | 1.31, 0.648 | 1.28, 0.670 | 1.28, 0.745 |
| `reordering` | 2.49, 0.209 | 3.48, 0.013 | 3.04, 0.116 | 1.31, 0.913 | 1.29, 0.912 | 1.30, 0.910 |
| `shaper` | 4.58, 0.872 | 3.66, 0.865 | 1.70, 0.869 | 1.26, 0.854 | 1.07, 0.876 | 1.09, 0.872 |
| `shared_core` | 1.97, 0.701 | 1.73, 0.743 | 1.66, 0.740 | 1.14, 0.885 | 1.11, 0.881 | 1.12, 0.879 |
| `large_replies` | 3.84, 0.937 | 3.88, 0.937 | 3.91, 0.938 | 1.30, 0.914 | 1.36, 0.914 | 1.29, 0.914 |
| `wireless` | 2.37, 0.562 | 2.25, 0.611 | 2.18, 0.596 | 2.01, 0.497 | 1.97, 0.589 | 2.10, 0.622 |
| `shared_cpu` | 5.54, 0.344 | 5.45, 0.528 | 5.61, 0.472 | 1.50, 0.437 | 1.54, 0.380 | 1.49, 0.530 |

p99.9 of `head_of_line` rose from 1.08 to 2.09 in every run: more requests need a retransmission.

### Goodput of relay_failure

It fell from 0.86 to 0.67 above, and the simulator gives 0.85. The first guess was `BulkThrottle`, and the
second the CPU time that sending without GSO costs. Neither was confirmed, so nothing changed.

| Goodput ratio | Unchanged | Throttle starts at twice the delay | No throttle | Always GSO | 0.1.0 |
|---|---|---|---|---|---|
| Another machine, three cores per run; 3 seeds | 0.85 | | | 0.85-0.87 | |
| Two runs on four cores | 0.85 | 0.85 | | 0.85-0.86 | 0.87 |
| Three runs on four cores | 0.79-0.81 | 0.75-0.82 | | 0.77-0.81 | 0.85 |
| Virtual cores wait 20-33% of the time; 6 runs | 0.10-0.36 | 0.09-0.39 | 0.09-0.34 | 0.11-0.50 | Not run |

The last row is as low without the throttle. Stalls of the emulator or a daemon probably reach the rate
controller as queueing delay. [Stalls of the host](host_stalls.md) has the causes, which were found later.

## 6874b62 against release 0.1.0

The same method, on seeds 201 to 203. The virtual cores waited for the host for 157, 8 and 7 s in the runs of
0.1.0, and for 294, 3 and 8 s in the others. The first run of 0.1.0 seems to have been disturbed only in its
second half, from `herd` and `relay_failure` on, so the two first runs do not compare. `relay_failure` is back:
[stalls had faked token buckets](host_stalls.md).

| Scenario | 0.1.0: 201 | 202 | 203 | 6874b62: 201 | 202 | 203 |
|---|---|---|---|---|---|---|
| `bufferbloat` | 1.11, 0.893 | 1.11, 0.890 | 1.11, 0.888 | 1.66, 0.867 | 1.10, 0.901 | 1.13, 0.899 |
| `head_of_line` | 1.06, 0.893 | 1.06, 0.891 | 1.06, 0.893 | 1.38, 0.855 | 1.05, 0.878 | 1.06, 0.877 |
| `long_haul` | 1.02, 0.906 | 1.02, 0.905 | 1.02, 0.909 | 1.16, 0.865 | 1.02, 0.898 | 1.02, 0.892 |
| `detour` | 1.09, 0.895 | 1.10, 0.890 | 1.10, 0.893 | 1.49, 0.743 | 1.09, 0.879 | 1.12, 0.873 |
| `churn` | 1.26, 0.872 | 1.24, 0.859 | 1.27, 0.874 | 2.44, 0.850 | 1.35, 0.869 | 1.29, 0.864 |
| `slow_link` | 1.21, 0.891 | 1.24, 0.892 | 1.21, 0.891 | 1.35, 0.855 | 1.25, 0.898 | 1.22, 0.888 |
| `herd` | 2.30, 0.716 | 1.19, 0.887 | 1.30, 0.857 | 1.32, 0.846 | 1.19, 0.881 | 1.20, 0.889 |
| `last_mile` | 1.25, 0.908 | 1.21, 0.904 | 1.26, 0.906 | 2.20, 0.825 | 1.20, 0.897 | 1.22, 0.897 |
| `household` | 4.27, 0.860 | 4.26, 0.872 | 4.27, 0.867 | 4.31, 0.841 | 4.27, 0.880 | 4.27, 0.896 |
| `rate_drop` | 1.34, 0.875 | 1.21, 0.884 | 2.24, 0.884 | 1.97, 0.865 | 1.23, 0.881 | 1.90, 0.877 |
| `relay_failure` | 2.30, 0.769 | 1.16, 0.865 | 1.12, 0.876 | 1.36, 0.793 | 1.11, 0.842 | 1.13, 0.862 |
| `reordering` | 1.77, 0.156 | 3.12, 0.300 | 1.78, 0.055 | 1.54, 0.813 | 1.22, 0.906 | 1.25, 0.904 |
| `shaper` | 6.10, 0.867 | 5.13, 0.868 | 5.24, 0.866 | 1.40, 0.853 | 1.09, 0.877 | 1.10, 0.868 |
| `shared_core` | 1.72, 0.706 | 1.75, 0.702 | 1.72, 0.732 | 1.13, 0.877 | 1.13, 0.876 | 1.12, 0.879 |
| `large_replies` | 4.26, 0.937 | 3.79, 0.938 | 4.21, 0.938 | 1.40, 0.898 | 1.29, 0.914 | 1.32, 0.914 |
| `wireless` | 2.41, 0.596 | 2.70, 0.604 | 2.84, 0.522 | 2.39, 0.635 | 2.45, 0.654 | 2.49, 0.648 |
| `shared_cpu` | 6.65, 0.316 | 3.89, 0.546 | 5.04, 0.424 | 1.81, 0.567 | 1.82, 0.544 | 1.59, 0.604 |
| `shapers/first_transfer` | 26.80, 0.912 | 31.22, 0.916 | 25.57, 0.916 | 4.97, 0.829 | 3.65, 0.854 | 2.85, 0.863 |

Against 5d3af91, on other seeds: Wi-Fi has more goodput and a longer p99 (2.45 at 0.65, from 2.01 at 0.59), and so
has `shared_cpu` (1.81 at 0.57, from 1.50 at 0.44). Of 1,000 wide meshes, 27 instead of 18 are worse than
`ledbat_delay_only`, while their p90 fell from 2.43 to 2.23.
