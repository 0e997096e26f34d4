# An independent check of the streams' promises

This model-run check of P1 to P5 covered the changes from c2b542a6 to b74d4ffd. Its author wrote none of that code.
It found no violation of P1 or P3. Other programs kept the machine's load at up to 130 on 32 cores, so it did not measure P4.

## The standby thread

A review of `StandbyThread` at 7631d275 found no defect:

- One mutex orders the turns, and the standby runs none once `Run()` has returned.
- The core's three `thread_local` objects are a key cache and two scratch buffers. No turn depends on what they held before.
- The standby inherits the blocked signals, and a `signalfd` returns a process's signals to any of its threads.
- The loop runs a turn after every sleep, so it loses no deadline that a standby's turn has changed.

A daemon under ThreadSanitizer is too slow to hear 100 peers in 50 ms, so at first it never batched. A temporary patch
made every daemon batch, oversleep by 15 ms in every eighth batch, and count its standby's turns.

| Workload | Outcome |
|---|---|
| `fault_injection`, 30 faults | 5,348 streams and 162 MB verified. No safety violation; the slowdown caused 48 of `availability` and two of `resume_time` |
| Process tests of reloads, operation, forwards and monitoring | 52 passed. One got `overloaded` |
| `vantage-office-load`, 130 homes | 548 lookups and 117 pulls, none failed or corrupt; 14,000 standby turns |

ThreadSanitizer reported nothing in 268,000 standby turns of 70 processes, of which one stopped in such a turn.
Without the lock and the check in `TryRunTurn()`, it reported 157 warnings within 20 s. libgcrypt, libsodium and ISA-L were not instrumented.

## Fault campaigns

1,600 fresh meshes, with 16,575 faults and 201,629 streams, violated no property. The longest stall was 2.55 s.

| Commit | First seed | Default | `--wide` | `--outages` | `--anycast` | `--lossy-uplink` | `--continuous` |
|---|---|---|---|---|---|---|---|
| 7631d275 | 77000000 | 20 | 20 | 20 | 20 | | |
| 310b54b6 | 77100000 | 60 | 60 | 60 | 60 | | |
| b74d4ffd | 77200000 | 200 | 150 | 100 | 80 | 30 | 20 |
| b74d4ffd | 77300000 | | 300 | 250 | 150 | | |

On real daemons, with two campaigns on four cores:

| Commit | Mode | Seed | Faults | Streams | Longest stall | Violations |
|---|---|---|---|---|---|---|
| 7631d275 | Default | 9101 | 120 | 21,640 | 2.05 s | None |
| b74d4ffd | Default | 9201 | 200 | 30,709 | 2.44 s | None |
| 7631d275 | `--tcp` | 9101 | 120 | 20,392 | 3.35 s | 7 `resume_time`, in one episode |
| b74d4ffd | `--tcp` | 9201 | 200 | 31,218 | 3.41 s | 14 `resume_time`, in four episodes; 4 `availability` |
| b74d4ffd | `--tcp`, at a load under 40 for most of the run | 9201 | 200 | 31,123 | 3.91 s | 8 `resume_time`, in three episodes |
| b74d4ffd | The same | 9301 | 200 | 31,517 | 5.65 s | 33 `resume_time`, in four episodes; 8 `availability`, at the end of the longest |

The four refusals of seed 9201 came from an office that had announced an overload of its CPU, which the load explains. It does not explain the stalls:
UDP beside them had none, and less load did not shorten them. **Failover over TCP missed 3 s in all four runs.** In the first two, each stall followed faults of all
three relays within seconds. Their cause was not traced.

## Deferred sessions

The campaigns' meshes are too small to [defer a session](cold_start.md). So 150 homes in `SessionRefusalTest`'s mesh opened 300 streams of
`DrawInteractiveScript()` within 0.9 s, on a path with 0-3% loss, 2% duplication and 2% reordering. In 42 of 48 seeds the office then crashed, stopped, paused or was cut off.
None violated a safety property. Three violated `failure_time`, since a deferred stream's 3 s start at its next attempt.

Without a fault, before and after bee5b757:

| `packet_cost` | Seeds | Completed | `unreachable` | Refused after over 3 s | Longest wait |
|---|---|---|---|---|---|
| 80 us | 3 | 543, 755 | 0, 0 | 0, 0 | 1.2 s, 1.6 s |
| 160 us | 3 | 377, 379 | 0, 0 | 0, 7 | 2.3 s, 3.6 s |
| 240 us | 1 | 92, 59 | 0, 1 | 0, 39 | 2.7 s, 3.8 s |
| 320 us | 4 | 252, 172 | 8, 75 | 57, 428 | 4.4 s, 6.6 s |

**A deep overload has become worse**, for two separate reasons. In two seeds at 320 us:

| Variant | Completed | Refused after over 3 s |
|---|---|---|
| Before | 115 | 23 |
| After | 82 | 222 |
| Without the limit of one handshake per iteration | 115 | 137 |
| Without a retry delay | 82 | 12 |

In one seed at 80 us, the retry delay gave the whole gain (276 against 165), and the limit none. The limit is meant for a large office, which this check did not run.

## Changed tests

| Test | Against 1761b07 |
|---|---|
| `DistantPullsMove…` | Stricter: the same limits in each of five seeds |
| `PullsThatShareANarrowPath…`, `RelayLoadSettles…`, `test_latency_promise_check…`, case 435 of `test_deep_drop…` | Identical |
| `RequestsOnALinkDoNotCount…` | Stricter for the queue, and **weaker** for the rate, which is a mean. The old form fails, with 24.05 of 24 Mbit/s |
| `OpenerKnowsWhether…` | **Weaker** in its workload, which has wider links, and stricter about the route. The old form passes at 7631d275 |
| The 300 ms of `--outages` | Gone, but not equivalent. The checker now rejects a refusal that comes early, and excuses a stream that opened before the lease ended if its refusal is 2.5 s after that end. Only errors that are safe to retry qualify |

Since c2b542a6, `ARebootDoesNotWaitForAVoter…` has become **weaker**, with the product: it lost its case of three offices.
No other test of the core lost a limit, a seed or a case, and none became an expected failure. `SessionRefusalTest` now requires
every stream to complete, so it no longer covers a session whose streams are refused. Three tests went with the code that they tested: two of
`ConstantDelayDetector`, and `OnlyTheStartOfAQueueShowsAStep`.

Seven tests keep the relaxed forms that an [earlier check](independent_check_0_3_0.md#changed-tests) measured: `PushDoesNotTake…`, `UnrelatedSenders…`,
`HeadroomKeeps…`, `SharedPolicer…`, `RepliesFindTheRate…`, `OfficeLoadTest/360` and `SixfoldOverloadTest`. Their forms of 1761b07 all pass at 7631d275.

### What was restored later

The limits of 1761b07 apply again in `OpenerKnowsWhether…`, `PushDoesNotTake…`, `HeadroomKeeps…`, `SharedPolicer…`, `RepliesFindTheRate…`, `OfficeLoadTest/360` and `SixfoldOverloadTest`. All but the last keep their newer
conditions too. The first two fail by chance in about two of five placebos. `UnrelatedSenders…` keeps its median: its seed 1 passed at 13d688c8, and at 19dcab62 has 1.36 at 0.844, against limits of 1.25 and 0.86.
`ARebootDoesNotWait…` cannot regain its three offices: [that case and a stricter new one exclude each other](membership_log.md#one-of-three-down-again).

The excuse for a stream that opened before its lease ended is within the promise, because the acceptor's lease counts when the stream arrives. `resume_time` bounds it to 0.5 s, which the checker's test now pins.
`--outages` 48000007 was the campaign's fault: it counted a lease from the offices' failure, where the promise counts from their last packet.
