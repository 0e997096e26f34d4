# A lease ended although a neighbour reached an office

**Found by** the independent, model-run test of the operator's tools. With one of eleven neighbours linked to the
office, a home refused 23-35% of requests.

**Cause.** Every 2 s it asked three random neighbours for an attestation, and forgot which had answered.

**Fix.** It keeps asking the neighbour that answered. After a round without an answer it asks all neighbours: in each
round until 10 s after the lease's end, and then in every fifth.

**Cost.** While all offices are down, a home sends each neighbour one more datagram every 10 s.

**Test.** `LeaseLastsWhileOneOfManyNeighborsReachesAnOffice`.
