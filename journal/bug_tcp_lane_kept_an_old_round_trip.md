# A link over TCP collapsed for minutes after its path became longer

- **Finder:** an independent, model-run test.
- **Symptom:** After a step from 20 to 240 ms, half of the requests were refused and the others took up to 20 s, in one run for 228 s.
- **Cause:** The interactive lane restarts BBR every 5 s, to postpone its pause for measuring the round trip. Each restart took the socket's minimum of the
  last 300 s, so BBR's own minimum never expired, and its window stayed at eight segments.
- **Fix:** No restart while the smoothed round trip exceeds twice the socket's minimum, which is where BBR's window starts to limit the rate.
- **Result:** In one run of the same case the refusals ended 12 s after the step. That is BBR's own 10 s, and remains as a known issue. A new tunnel
  would end it sooner, but the rule would have to tell a longer path from a queue, which is what BBR's pause is for.
- **Cost:** While the minimum is old or a queue is long, the lane pauses for 200 ms in every 10 s.
- **Test:** `test_both_lanes_measure_a_path_that_has_become_longer`.
