# A stream with a route can stall for over 3 s

Open. The simulated campaign found it: `--wide` seeds 343, 2590 and 8830884 stall for 3.17 to 3.32 s, and
`--wide-regression` 7132723 for 3.55 s. In the last, a second failure hits a failover to a late peer. The
others are not traced.

**Test.** `test_simulated_stalls.py`, expected to fail.
