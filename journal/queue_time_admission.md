# Admission by queueing time

**Problem.** `AdmissionController` estimates capacity, stream size and usual load, and each estimate has gone stale in some bug. CoDel needs none
of them. Could a rule on queueing time alone replace it?

**Options.** `simulator.sweep_overload`, seeds 401-403, median seed, on five bottlenecks of 10 Mbit/s: `uplink`, `uplink_lossy`, `downlink`,
`downlink_shared` and `upload_shared`. A cell has the range over them. "Long" is a wait over 50 ms in every sample of 250 ms.

| Rule | Served at a load of 0.7 | Served; p99 / floor from 4 s, at 1.2 | The same at 4 | Slowest outcome at 4, s |
|---|---|---|---|---|
| **Arrivals above the service rate start a rate limit (default)** | 0.70 | 0.59-0.72; 1.10-1.34 | 0.66-0.75; 1.13-1.33 | 1.1-2.2 |
| A long queue starts that limit | 0.57-0.70 | 0.58-0.74; 1.10-1.34 | 0.65-0.75; 1.14-1.30 | 1.7-2.6 |
| Streams are refused while the queue is long, without a limit | 0.64-0.70 | 0.59-0.87; 3.8-5.2 | 0.73-0.96; 8.8-21 | 1.7-2.6 |

**Why it loses.** CoDel works because TCP halves its rate at a drop. A refusal does not lower the offered load, so each time that the queue has drained,
the whole load returns for an interval and a round trip. At four times the capacity that is about a second of queue, in every cycle. Accepted requests stay fast only
under a rate limit, and that needs the estimates. As a trigger for the limit, queueing time was no faster at the onset, and refused up to 18% of a load that fits.

The last row, in a shorter form than the prototype's, is `--set queue_time_admission=true`. The second is not kept, because it has no advantage.

**The onset cannot be free.** A burst of B bytes and an overload begin with the same B bytes. A node that serves the burst has queued them, and a node that
refuses them has refused demand that fits. Whatever openers send in the round trip before a refusal reaches them is queued too: at 12 times the capacity and 250 ms, that is 3 s.
