# A clone of a running home took up to a minute to become ready

**Found by** `test_cloned_identity_is_reported`. In 23 of 60 starts a clone took 5 to 54 s, against 1 of 60 with 0.2.0.

**Cause.** Since [a displaced link is probed](bug_replayed_hello_displaced_link.md), both processes answer, and the lower random link ID got
every reply.

**Fix.** Of two validated links with different setup keys and addresses, the later one wins for its first 3 s. A replayed hello is never
validated. On real daemons, all of 24 starts took about 0.1 s at most; before, 7 of 24 took 2.9 s or more.

**Cost.** In those 3 s the original gets replies only while the clone is silent. After a key rotation, a link to a slower address can be used that long.

**Tests.** `LaterOfTwoProcessesWithOneIdentityGetsTheFirstAnswers`, `test_clone_of_a_running_home_becomes_ready`.
`test_cloned_identity_is_reported` no longer pauses the original.
