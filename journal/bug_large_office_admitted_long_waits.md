# A large office queued requests, and collapsed under route races (partly fixed)

**Found by** the sweeps of 0.2.0, and by repeating `OfficeLoadTest` with homes that relay, as they do by default.

**Symptom.** At twelve times its capacity, an office of 230 homes answered after up to 4.1 s. With 300 homes and 150 pulls, it served
almost nothing in three of six seeds, and pulls stalled for 9-10 s.

| Cause | Fix | Alone, in six seeds |
|---|---|---|
| The limit of 20 ms applied only while a queue stood, and refusals keep emptying it | It also applies while openers are throttled | At 2.4 times: p99 / floor 1.70-1.98 to 1.48-1.52 |
| Openers were allowed 1.3 times the admitted streams while their retries still filled the CPU | Behind a long queue they send 30 a second in all | Slowest outcome 2.5-4.1 s to 2.4-2.9 s |
| Each home relay admits five circuits a second to a late office, so races brought 2,000 probes a second | No race while the office announces over 0.2 s | In those three seeds: 0-2 lookups a second to 61-81; stalls of 9-11 s to 6.5-7.3 s |

**Tried.** Refusing all circuits at the relays gained about as much as the last row, but would fail new sessions as `unreachable`. A
lower bound on waiting replies changed nothing. Ending the throttle sooner did not end the late refusals, and raised the p99 to 7-9
in half of the seeds. None of these changes lowered the refusals of a simulated cold start of 240 homes (98-189 of 6,720 requests),
but the first cut its slowest refusal from 149-298 ms beyond the round trip to 109-116.

**Test.** `LoadShedderTest.NewQueueDuringAnOverloadAdmitsNoLongWait`, `LongStandingQueueStopsNearlyAllStreams`, and the assertion in
`test_office_keeps_serving_and_pulls_resume_within_three_seconds`.

**Cost.** A route that really fails while its office is 0.2 s late, and has no standby, was replaced only after that lateness.
[Overdue races](bug_late_office_suppressed_failover.md) now run again.

**Still open**, with expected failures in `tests/process/test_large_office_overload.py` and `test_known_latency_misses.py`:

- With those 150 pulls, a stall lasts 2.6-5.0 s.
- At 1.4 times the capacity and a round trip of 100 ms, the accepted p99 is 1.5-1.7 times the floor. At 4.8 times, 6 of 48 seeds
  serve under 255 lookups a second or exceed 1.5. There the throttle ends after 2 s without a refusal, at a fraction of 0.3-0.4,
  and the overload repeats. Holding it longer was not tried: its slow rise would prolong the refusals of a faster office.

The [failed requests](bug_simulated_clock_hid_cpu_wait.md) and the [late refusals](bug_throttle_outlasted_cpu_overload.md) are fixed.
These attempts at the rest were undone:

| Attempt | Gain | Why not |
|---|---|---|
| Judge all requests of a batch by its longest wait | p99 1.49 to 1.37 at 2.4 times; none at 1.4 | On a host that stalls for 5% of the time, 9 late refusals in 30 seeds instead of 4 |
| Keep the limit of 20 ms for all 2 s after a refusal | p99 1.60 to 1.35 at 1.4 times | Stalls then renew it: 33 late refusals |
| Drop datagrams at 200 ms, or empty the socket down to 80 ms | None | One run stalled for 7.7 s and served 8 lookups a second |
| Read 128 datagrams per turn instead of 512 | Stalls of 2.3-3.9 s | Still a miss, and short reads once [collapsed a full-scale office](scale.md) |

All of this is simulated. The cold start of 6,000 real daemons was not repeated.
