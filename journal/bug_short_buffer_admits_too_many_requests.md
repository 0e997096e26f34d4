# An overload at a short buffer admitted too many requests

**Found by** the independent, model-run review of [the fix for shared paths](bug_uploads_collapsed_on_a_shared_path.md).

**Symptom.** Eight homes with 8 ms of jitter offered twice the rate of an office with a buffer of 20 ms. On real daemons, the median accepted
reply or upload took up to 6.7 times its floor.

| Cause | Fix |
|---|---|
| The allowance for jitter hid most of the queue from admission, and the queue's swings raised that allowance | Heavy loss behind a queue freezes the estimate and suspends the allowance, which returns over 2 s |
| Openers' own refusals for a full buffer kept every backlog too short to count as an overload | Once they have lasted 1 s, they start an overload of the opener's route, and of the responder's downlink if that has an incast |

**Test.** `test_overload_at_a_short_buffer_keeps_accepted_requests_fast`, `test_refusals_at_a_full_buffer_start_a_limit` and
`test_jitter_does_not_hide_an_overload_by_uploads`.

In 16 simulated seeds of the review's cases, the worst median fell from 6.8 to 1.2 times the floor for replies, and from 6.9 to 1.5 for uploads.
Three runs of each on real daemons had 1.25 and 1.52 at most. In 250 generated overloads at buffers of 10-50 ms, medians above 5 fell from 30 to 12.

**Tried.** Counting a full buffer as 50 ms of delay left medians of 2.2. Refusing sooner after a first refusal hid more overloads from the
responder. Freezing the estimate alone did not help uploads.

**Cost.** For 2 s after an overflow, jitter reads as a queue and slows bulk. At such buffers, bulk beside requests that fit lost 4% of its goodput in 250 cases.
If TCP fills an office's downlink, openers' refusals can start a limit although the uploads fit: 2 of 24 simulated runs refused 85 of about 1,000
instead of 27. One case with a buffer of 10 ms, 20 ms of jitter and an episode of 30% loss now fails about 54 uploads instead of 16.

A buffer of about 10 ms held too short a queue for an incast, until [its overflow counted as delay](open_stream_limit.md#buffers-of-5-10-ms).
