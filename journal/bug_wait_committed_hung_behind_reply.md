# wait_committed hung if the peer closed behind an unread reply

**Found by.** The independent, model-run test of clients and connectors.

**Symptom.** The peer wrote 1.4 MB and closed without a commit. A sender that waited before it read got no
answer in 40 s.

**Cause.** Only the core's close made a commit final, and the daemon deferred that close until the core had
taken all of the reply.

**Fix.** The daemon stops reading as soon as its client closes, and that now makes the commit final. The state
frame already carries both the flag and the offset, and no released program commits after it stops reading, so
the format is unchanged. Both endpoints need the fix. Forcing the rest of the reply into the core instead
would bypass its memory budget.

**Cost.** At most one more state frame for such a close.

**Test.** `test_close_behind_an_unread_reply_makes_the_commit_final`.
