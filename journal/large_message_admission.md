# Admission of large messages

**Problem.** Admission counted only the two interactive priorities, so an overload by messages over 48 KiB
[was never refused](bug_large_messages_were_never_refused.md).

Figures are simulated, on 10 Mbit/s and 80 ms unless stated. A load is a multiple of the link's raw rate, of which about 0.84 is
payload. Latency is T / floor of the accepted messages.

## Where to count them

| Option | Outcome |
|---|---|
| Add their bytes to `AdmissionController` | Not built. It takes 200 KB for an overload, which is one message, and its intervals of 0.1 s see no arrival at one message a second. It would also refuse the lookups that pass those messages |
| Refuse behind a fixed wait | Not built. 32 clients that each wait for their reply keep any queue standing, and need no refusal |
| **A bounded queue for each service, at the sender** | Built. Large messages are paced, so they wait at the sender, and a refusal passes them. The round trip that made [queueing time fail](queue_time_admission.md) for small messages does not exist here |

An overload is a queue that keeps reaching new maxima, which a fixed number of clients cannot cause for long. From then on, the refused
messages form a virtual queue that drains while the link is idle. Its length says whether the overload lasts, so no rate of arrivals is estimated.

## What failed on the way

| Version | Symptom | Change |
|---|---|---|
| The wait is only the sender's | At a load of 3, 50 KB took 2.0-2.5 times the floor: the link's controller let 100 ms gather in the downlink | The link's queue is deducted from the allowed wait: 1.4 |
| Eight waiting messages are an overload | 3-7% of 250 KB replies from one uplink were refused at a load of 0.6 | Sixteen, unless they take over 5 s |
| `LargeMessageBudget` demotes as before | Beside four pulls, 4% of a load of 0.6 was refused. The queue grew only because it had a pull's share | A growing queue regains its priority before it can be refused |
| It regains that at the first step of growth | Eight download loops passed a display (`ShortStreamsDoNotGetADisplayDemoted`) | At the fourth |
| Messages that have become bulk stay so | The slowest of an onset took 20 s instead of 5, beside 38 pulls from one uplink | They are promoted again. In an overload of that uplink by 50 KB, the median then rises from 12 to 28 |
| A stream that cannot read ahead counts as a message | 100 pulls that start within 5 s made replies of 60 KB fail, at a load of 0.2 | It is a transfer if nearly all streams that read ahead were |
| The same if half of them were, at any time | An overload just after 38 pulls had started was never seen: it keeps their read-ahead from draining | Only if read-ahead is used up, and after 1 s new streams sample from the reserve |
| The mean size counts written bytes | Each pull added 1.25 MiB to it, and an overload beside 16 pulls carried 0.47 | It counts messages that have ended: 0.82 |
| Six steps of growth behind 16 messages are an overload | On real daemons, 64 clients that fetch 1 KB to 1 MB in a loop had 2,904 refusals: one after another, they all reach a large reply. Eight clients that started next inherited the overload | A step also needs more open streams, the first refusal 64 messages, and refusals are forgotten after a pause. The onset of 50 KB takes 3.8 s instead of 2.2 |
| The share divides by the sessions that were admitted | With 1 MB, it counted 2-6 of 19 homes, which then all seemed light | Refused sessions count too |

## Pools of clients

The [first version refused pools](bug_pools_of_clients_were_refused.md). Until its last client has started, a pool of N clients sends the same requests at the same times as an
overload, so a node that serves such pools cannot refuse before N messages wait. Its retries are then the same as a continuing overload, so only serving them
shows the difference. An error in plain use is worse than a wait in an overload: N is 100, and the limit ends after 30 s.

The rows of the office's uplink are from 8 messages for each session. With the present 32, its queue is four times as long.

| A lasting load of 3, three seeds of 300 s | Served | p50 / p99 | Slowest of the onset, s |
|---|---|---|---|
| A home's link, 50 KB | 0.82-0.84 | 1.4 / 43 | 5 |
| 250 KB | 0.78 | 1.6 / 90 | 26 |
| 1 MB | 0.64, without 85 that still wait | 82 / - | 105 |
| An office's uplink, 19 homes, 50 KB | 0.85 | 1.4 / 96 | 14 |
| 250 KB | 0.80 | 30 / 180 | 54 |
| 19 homes that upload 50 KB | 0.72 | 340 / 1,100 | 156 |

## Pools that retry

Pools of over 100 clients were still refused for as long as they ran: after each 30 s, their retries began the overload anew. Version 0.3.0 had served them.

**Two things are impossible.** First, a pool of N clients that start at a rate r sends the same first N requests as an overload of that rate. A node that refuses the overload behind fewer than N
messages therefore refuses that pool once, and a batch that does not retry loses those requests. That proves a trade-off for any N, and not the value 100. Second, a refusal must precede the request's execution, since it is safe to retry. A request's bytes are opaque, so only its
reply shows that it was a download. Two such requests of one session to one service therefore get the same decision, and the small ones are spared only by ending the refusals. That does not hold for uploads, whose sender
could refuse at their first large write. It was not built, so small requests beside them are refused too.

What differs is the reaction. Unless its clients retry too, an overload's rate of new streams does not depend on refusals. A pool's rises with each refused client, and falls when they are admitted.

| Option | Outcome |
|---|---|
| Raise the count from 100 | Not built. Every overload would queue that many: 1,000 of 250 KB take 200 s |
| Double the count each time that an overload returns | Not built. A lasting overload reaches the largest count, and a pool of 400 is refused for two whole periods |
| After the 30 s, require growth for longer than a retry interval | Not built. The pool is refused for the first period, and for ever if it retries after over 2.5 s |
| Match each new stream to an earlier completion | Not built. A client's think time hides that |
| **Watch the rate of new streams during the refusals** | Built, as `RetryDetector` |

If that rate doubles, the refusals end, and the count is ten times as large. A rate that stays high once the retries have been admitted was new demand, so the count is 100 again. If the queue reaches
the larger count, retries are ignored until the overload has been over for 30 s. If the rate halves, the pool's last client may have started, so the queue has to grow again before anything more is refused.

Seconds from a pool's first refusal to its last, in the unit tests' model of a route of 10 Mbit/s. Each cell is the median and the maximum of 16 pools: 110 to 900 clients that start within 1.2 to 60 s.
Before, the refusals did not end.

| Retry after | 10 ms | 0.2 s | 1 s | 3 s | 10 s |
|---|---|---|---|---|---|
| 50 KB | 0.1; 0.2 | 0.8; 1.5 | 2.1; 3.5 | 6; 15 | 35; not ended in five pools of 110 and 150 |
| 250 KB | 0.2; 0.6 | 0.9; 2.7 | 2.7; 10 | 7; 27 | 22; 69 |
| 1 MB | 0.2; 1.0 | 1.3; 10 | 2.6; 33 | 6; 39 | 21; 67 |

The long cases are pools whose refused clients retry at about the rate at which they started. Their rate changes only as the queue drains.

On real daemons, one run each, with lookups to the same service at 3 a second. All lookups that were accepted took under 100 ms at the median.

| Pool | Refusals end within, s | Refused files; lookups |
|---|---|---|
| 150 clients, 250 KB, retry after 1 s | 20 | 207; 17 |
| 150, 1 MB, after 10 ms | 10 | 62; 3 |
| 200, 100 KB, exponential backoff from 0.5 s with jitter | 10 | 123; 3 |
| 200 on keep-alive connections | 10 | 122; 3 |
| 300 that upload 100 KB | 10 | 156; 3 |
| 12 homes with 40 each, 500 KB | 30 | 469; 39 |
| 4 homes with 64 each, retry after 3 s | 30 | 246; 30 |

**Cost.** An overload whose clients retry, or whose rate doubles during its first refusals, is taken for a pool once, and queues up to 1,000 messages. Poisson arrivals without retries are refused as before.
The first version gave a doubled overload as long as the refusals had lasted to show its rate. A ramp of 250 KB then queued 659 messages, and with at most 10 s it queues 286.

### What an independent, model-run test found

**Clients that retry and have a timeout** held the queue between 100 and 1,000 for ever, and nothing completed, as in 0.3.0. Now the overload starts again once more messages have been aborted than have ever waited at once, where each completion forgets a 32nd of them, and retries are ignored from then on.
At 2.6 times the link with a timeout of 20 s, refusals return within a minute, and about 60 downloads complete per 15 s instead of none. An abandoned upload is not aborted, since a half-close looks the same. Those still reach 1,000 once,
and everything is refused while they drain, for 200 s at 250 KB. The first limit was 32 aborts. A further test showed that one cancelled batch then got the rest of a pool refused for good, also at other homes.

**Arrivals in batches** doubled their rate by chance, so an overload without retries was taken for a pool. Pools that start in batches need the same evidence, so the two errors trade against each other. In the model, with the batch size b measured at the first onset:

| Variant | Overloads taken for a pool, of 450 with b from 2 to 50 | Pools that stay refused, of 192 that start in batches of 10 |
|---|---|---|
| The first version | 251 | 0 |
| The rate must change by 2 to the power of the root of b | 59 | 2 |
| The same, and the mean covers 64 batches | 0 | 36 |
| **The mean covers 64 batches** | 31 | 2 |

The wrong guess was to take b from the variance of the intervals. Five batches show that too poorly, whereas the fraction of short intervals is exact. On real daemons the model's rate proved optimistic: batches of 20 still reached 1,000 in two of three runs of 210 s.
Tests: `OverloadWithRetriesIsNoPoolOnceItsClientsTimeOut`, `CancellationOfAPartOfAPoolCausesNoRefusal`, `OverloadInBatchesIsNoPool` and `PoolThatStartsInBatchesIsServed`.

## Results of the first version

It refused behind 64 messages or 5 s, and kept its limit. The latencies still hold while the limit does.
Five unseen seeds, as the median seed, from 12 s after the onset. Before, 50 and 250 KB at a load of 3 completed next to nothing by then.

| Bottleneck | Size | Served at 1.3, 3 | p50 / p99 at 3 | Slowest of the onset at 3, s |
|---|---|---|---|---|
| A home's downlink | 50 KB | 0.80, 0.81 | 1.39 / 1.57 | 3.6 |
| | 250 KB | 0.70, 0.83 | 1.35 / 1.60 | 6.0 |
| | 1 MB | 0.58, 0.80 | 1.37 / 1.63 | 9.8 |
| A home's uplink | 50 KB | 0.80, 0.85 | 1.34 / 1.54 | 3.4 |
| | 250 KB | 0.70, 0.83 | 1.31 / 1.58 | 6.3 |
| | 1 MB | 0.58, 0.80 | 1.28 / 1.60 | 10.5 |
| An office's uplink, 19 homes | 50 KB | 0.75, 0.84 | 1.33 / 2.0 | 5.3 |
| | 250 KB | 0.67, 0.78 | 1.30 / 3.0 | 12 |
| | 1 MB | 0.64, 0.62 | 3.6 / 18 | 24 |

At a load of 0.6, only 1 MB had refusals: up to 3%, in the worst seed of two rows. A mild overload leaves a part of the link idle, because
a queue of a third of a message often runs empty. A longer one would miss P5.

On real daemons at a load of 3 on 10 Mbit/s, 0.89-0.90 of the link completes for 40, 50 and 250 KB and 1 MB. Through forwards over a TCP link, 100 KB
complete at 0.88 in each direction, with a p99 of 3.7. The nine benchmark scenarios
that were compared, `large_replies` among them, give identical results with and without it.

## What remains

- Where many senders share a downlink, each bounds only its own queue, so 19 homes queue 1,900 messages. The receiver would need each sender's backlog, and a way
  to pause openers for one service.
- After a dip from 100 to 20 Mbit/s for 2 s, a link with only large messages keeps the dip's rate for 6 to 17 s in about half of the seeds, and a load of 0.5 is refused that long.
  The cause is in the link's controller: without admission, the same runs have a median of 65 to 205 times the floor from 5 s after the dip.
- The onset takes 0.75 s to recognize, so at a load of 10 its slowest message waits at least 9 s.
- A pool or a batch of over 100 messages that starts over more than 0.75 s is refused until it retries, and so are the small requests to its service. Pools of over 1,000 stay refused.
- A stream of over 1.25 MiB is a transfer, and only `max_streams` bounds those. If a tenth of the replies are, they hold all read-ahead, and the others count as transfers too.
