# Many homes that overload one relay are queued (open)

Found by the [recovery campaign](recovery_campaign.md), in the simulator. Release 0.2.0 has it too.

**How it shows.** If the requests of 40 or more homes exceed the link to or from their only relay, accepted ones take
seconds, and uploads fail.

**Cause.** Each session's backlog is too short for its own admission controller. A wait before the last hop counts as an
incast only if the last hop is full too.

**Tried.** One `AdmissionController` per link to a relay, over the backlog of all its sessions, and an incast from 100 ms
of wait before the last hop. Seeds 11, 59, 82, 97, 99, 146 and 154 then passed, and five others had shorter medians. The
change is not included: together with the [fallback from GSO](bug_large_office_keeps_using_lost_gso_batches.md), seed 286
of `WideFaultsTest` stalled for 3.8 s, which was not traced.

**Test.** `test_overload_of_a_relay_by_many_homes_is_refused`, an expected failure.
