# Concurrent `group add` commands exceeded the limit of 64 groups

**Found by** an independent, model-run test of the operator's tools, with 73 groups. 100 concurrent commands at two offices all succeeded.

**Effect.** Such a member keeps working, because no format counts its groups. Only further additions fail. By reading, its PROXY header would overflow at about 1,000 groups.

**Cause.** The signer counted the groups before it submitted the change, and the log compared only the version of that one group.

**Fix.** The log cannot count groups, because it knows no revocations. An addition now carries `max_change_count`: the member's logged changes plus its free groups. Each change adds at most one group, so the log refuses at that count, and the
signer decides again. Comparing the exact count would make all concurrent additions of a member conflict, and commit one for each entry. The signer also counts the additions that await their adoption.

**Cost.** The operation has one more field. An entry of 0.3.0 lacks it, and has no such limit.

**Tests.** `EnrolmentTest.ConcurrentAdditionsStopExactlyAtTheGroupLimit`, `test_concurrent_additions_at_two_offices_stop_at_the_limit`.
