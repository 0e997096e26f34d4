# Transfers kept the rate of a dip for 15 s

**Found by** an independent, model-run test of uneven loads, on real daemons.

**Symptom.** Eight homes uploaded 79 Mbit/s to an office. For 14 to 18 s after a dip of its link to 5 Mbit/s, they sent 5 to 7.

**Causes.** The report suspected the slow growth of a repeated capacity. A trace of the controller showed that as a minor cause, and the first two below as the main ones.
Generated dips showed the others.

| Cause | Fix |
|---|---|
| An access link that had never been full stayed in startup, which recorded no carried rate. So the dip was no drop | It records its mean rate of 2 s |
| The trains from before the dip were faster than the dip's capacity, which showed a token bucket. Its assumed 600 KB of tokens then hid the rise | At a drop, only trains above the earlier rate show a bucket. A second measurement can still find one |
| A capacity that repeated during the dip got cruises of 6 s and 1.5% of growth a second. Trains of narrower links cannot end those | While it has dropped: 0.5 s and 4% |
| The dip's two steps counted as a varying capacity. The link of 100 Mbit/s then followed the forecast of one sender's 28 Mbit/s, for over 20 s | No forecast while the links together have recently exceeded their trains |
| The receiver's limit held a link at a quarter of its share during the drain, and then ended. Only a higher limit resumed startup, so the link grew by 20% a second | The end of a limit resumes it too, if the link's capacity has dropped |
| The rate that `InteractiveShaper` measured in the dip bounded bulk for 10 s, but grew only while requests waited | It also grows while bulk waits, once no stream is refused |
| Growth does not accelerate near the rate of the trains, which were those of one slow link | It does after a drop |
| Many slow senders used only 90% of the limit, which therefore did not grow. The wider slack after a drop needed trains that recognize an own queue | Any long queue at a known capacity starts it |

The first two fixes alone changed few generated dips, and made one worse: 22 s instead of 7, through the fourth cause.

**Result.** The generated dips have 1 to 40 homes that push or pull, at 20 to 150 ms. The office falls to 4-35% of its rate for 1 to 10 s, and a quarter of
the offices have a token bucket. The time is that until a second has 80% of the earlier goodput.

| Seeds | Over 5 s: before | After | Mean: before | After |
|---|---|---|---|---|
| 1-60, with the first four fixes, which they prompted | 18 | 7 | 4.6 s | 3.2 s |
| 101-180, unseen, with the same | 30 | 8 | 5.5 s | 3.3 s |
| 101-180, with the next two, which they prompted | 30 | 8 | 5.5 s | 3.1 s |
| 201-280, unseen, with those six | 24 | 10 | 4.7 s | 3.3 s |
| 201-280, with all eight | 24 | 6 | 4.7 s | 2.8 s |
| **301-380, unseen, with all eight** | 27 | 2 | 5.5 s | 2.7 s |

**Cost.** The faster return overshoots once. A second with a p95 over twice the floor followed 6 of the last 80 dips, and 8 before, so no cost shows.
With the first six fixes, ten benchmark scenarios on three seeds each gave the same figures as before, and 4 of 80 meshes of the wide generator missed a condition, as before.
The recovery campaign (43001-43060) had 9 misses, against 7 before and 8 in a placebo of that.

**Still open.** An uplink doubles its limit once a second, so a dip to a twentieth takes 5 s or more. With dozens of slow uploads, or behind a token bucket, the return can take 6 to 10 s. So can a few runs in a hundred with three fast uploads.

**Test.** `test_uploads_recover_from_a_dip_of_the_office_rate` and `test_dip_recovery.py`.
