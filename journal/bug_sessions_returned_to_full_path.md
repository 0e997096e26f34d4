# Sessions oscillated between a narrow direct path and a relay

**Found by** a sweep of `studio/degraded`, in which one seed missed P4 with neither bulk nor a CPU limit.

**Symptom.** Twelve homes whose lookups nearly filled a shared 2 Mbit/s path had a p99 of 2.1-4.6 times the floor on real
daemons, although a relay with 1.4 times its round trip was idle.

**Cause.** The path's cost counted only its current queue. Sessions that had left found it empty, and returned together.

**Fix.** A queue that lasts 0.4 s is remembered like a home relay's overload. It then adds at most half a round trip, so it
keeps no detour that itself misses P4. Without the 0.4 s, a lone home's own bursts cost it its best path.

| p99 of T / floor | Before | After |
|---|---|---|
| The twelve homes on real daemons, three seeds | 2.11-4.60 (0.2.0) | 1.13-1.23 |
| The same, simulated for 10 minutes, twelve seeds | 2.31-3.28 | 1.21-1.28 |
| `degraded` at a hundredth of its scale, 24 fresh seeds: median, worst, count above 1.5 | 1.07, 3.75, 3 | 1.07, 2.81, 2 |
| `mass_failure`, likewise | 1.16, 6.81, 7 | 1.16, 2.84, 7 |

**Cost.** A session can stay on a detour for minutes after a path under 4 Mbit/s has become idle.

**Test.** `NarrowPathTest`.
