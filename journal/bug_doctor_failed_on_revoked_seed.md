# `doctor` failed on healthy nodes after an office was removed

**Found by** the independent, model-run test of the operator's tools. A home whose seeds named the revoked
office got exit code 1, and advice about certificates and clocks.

**Cause.** Every rejected seed was an error of the node that runs `doctor`.

**Fix.** It is a warning if the seed's record is authentic and revoked, or while the node has a link to any member. The advice,
and the procedure in the manual, say to remove a revoked office from the seeds. The first fix looked only at the links, and
missed an office whose only peer was revoked.

**Cost.** None.

**Tests.** `test_doctor_only_warns_of_a_revoked_seed`, `test_doctor_passes_at_an_office_whose_only_peer_was_revoked`.
