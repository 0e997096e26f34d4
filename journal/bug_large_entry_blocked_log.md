# Concurrent large policies blocked the log for good

**Found by** an independent, model-run test, with 48 commands of 64,000 bytes.

**Cause.** Entries were bounded by their number of changes. The coordinator accepted one over the 2 MiB of a request, which no other voter could receive, and Paxos proposed it in every later round.

**Fix.** A batch has at most 256 KiB of changes, and an entry 512 KiB of batches. An office drops a stored vote over 2 MiB if there are other valid voters: it cannot have been chosen, and its round has shown that no earlier value was.

**Cost.** One office submits at most three of the largest policies at once. A valid policy of 64 KiB of line ends also exceeded the local request's limit, which is now 129 KiB.

**Tests.** `OneOfManyLargePoliciesWins`, `StoredVoteThatNoVoterCanReceiveIsDropped`, `test_largest_policy_may_consist_of_line_ends`.
