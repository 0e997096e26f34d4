# A relay kept scheduling lookups as bulk after a dip

Found by the independent, model-run stress test.

**How it showed.** Half a minute after a 2 s dip of a home's rate, relayed lookups at 28% of its link took nine round trips.

**Cause.** A backlog of demoted packets renewed their demotion. They have the share of one bulk stream, here a fifth of
the link, so any larger demand stayed backlogged.

**Fix.** That backlog renews the demotion only while the packets arrive at three quarters of the hop's rate, or while
relayed requests take three quarters of a rate cap. Otherwise it ends after 1 s.

**Cost.** Without a cap, a greedy sender whose window follows its bulk share regains priority after 1 s, until it has
been backlogged for 250 ms again.

**Result.** On real daemons the median was 0.078 s after the dips.

**Test.** `test_relay_restores_the_priority_of_lookups_after_a_dip`, which fails on 0.2.0.

**A second cause.** That test later failed by chance: the backlog of the dip drains at the hop's full rate, which demoted it again
beside the same session's pulls. The p95 from 3 s after the dip exceeded three times the floor in 4 of 16 seeds. An office now
demotes after 250 ms only to protect the bulk of another circuit, and that p95 is 1.1 in all 16.
