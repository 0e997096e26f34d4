# Uploads failed for as long as a relay stayed overloaded

**Found by** the [recovery campaign](recovery_campaign.md), seeds 100, 107, 435 and 441.

**Symptom.** A relay with 50-230 uploading homes fell to 8-13 Mbit/s. Accepted requests took up to 80 times their floor for the rest of
the run, and 137-493 streams failed with `unreachable`.

| Cause | Fix |
|---|---|
| The office's acknowledgments and pauses cross the relay's full downlink, where its `DeliveryWindow` shrank to three packets for all sessions | Urgent packets may exceed the window by a quarter of the link's receive rate |
| The queue held the earlier bulk for 2 s, and so was no incast | An own queue of 150 ms is one, whatever fills it |
| A full FIFO hides its growth | An incast of 150 ms that stands for 1.2 s is an overload |
| A pause needs over a second to cross that queue | An opener with an upload outstanding refuses by itself while its relay reports 0.3 s |
| Openers reported refusals with their next stream, seconds later, so the overload ended and recurred | They report every 0.4 s, and the overload lasts 0.7 s beyond its pause |
| A limit that was not used doubled to three times the capacity, which also ended it | It rises only to twice the carried rate, and gaps follow it at once |
| Every circuit timed out, and new streams failed after 2.8 s although the office answered | That timeout grows by twice the announced incast while the office answers |
| The relay took its own queue for the office's, and refused the circuits of new sessions | It admits them if its own incast explains the delay |

Each row below leaves one change out of an intermediate version, in 55 simulated drops and dips under uploads.

| Without | Failed streams | Geometric mean of the accepted p95 / floor |
|---|---|---|
| Nothing | 28 | 2.12 |
| The allowance for urgent packets | 1,413 | 2.47 |
| The incast of 150 ms | 424 | 2.45 |
| The reports of refusals | 29 | 2.42 |

On real daemons, in one run each of seed 100, the accepted p99 from 3 s after the drop is 3.7 times the floor, against 68 in 0.2.0.

**Tried without gain.** Applying the `UploadWindow` to a relay's report, and never ending an overload while a queue stands.

**Test.** `test_deep_drop_of_a_relay_rate_fails_no_upload`, `test_overload_by_hundreds_of_uploaders_does_not_recur`, and
`AdmissionControllerTest.UnusedLimitDoesNotEndTheOverload`.

**Cost.** Behind an incast, a new stream can wait for over 3 s before it succeeds or fails, [if it has a route](bug_incast_delayed_unreachable.md).
A smaller backlog no longer shows a relay
that a dip has ended, so seeds 173 and 962 now have [late refusals](bug_refusals_outlasted_a_dip.md). The fixes stay, because refusals
are safe to retry and the failures were not.
