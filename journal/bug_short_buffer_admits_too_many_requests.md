# An overload at a short buffer admits too many requests (open)

**Found by** the independent, model-run review of [the fix for shared paths](bug_uploads_collapsed_on_a_shared_path.md).

**Symptom.** Eight homes offered twice the rate of an office with a buffer of 20 ms, on real daemons.

- With replies, 8 ms of jitter and 3% loss on 5 Mbit/s, the accepted median exceeded 1.5 times the floor in five of nine runs, and reached 6.7.
  Before that fix it was one of eight.
- With uploads on 10 Mbit/s, the median was 5-6 times the floor. Release 0.2.0 has about 30 in the simulator.

**Cause.** In the review's simulations, the first went away without `OverflowDetector`, and mostly without its reset of the loss estimate. The
second is partly the 0.25 s for which uploads wait before their opener refuses; without that wait it was 2.9.

**State.** No fix has been tried. The detector stays, because the collapse that it ends failed requests, and the wait prevents most false refusals.
`test_overload_at_a_short_buffer_keeps_accepted_requests_fast` is the expected failure.
