# Copies of small datagrams starved lookups

Found by the independent, model-run stress test.

**How it showed.** Beside 300-byte datagrams at 40% of a link with 1% loss, lookups took 2 s, and some were refused.

**Cause.** Every small packet was copied against loss, at urgent priority and without a bound, so the copies filled the link.

**Fix.** Each link has a token bucket for copies: a tenth of its rate, at least 0.5 Mbit/s, and 16 KB at once.

**Cost.** A faster flow of small packets is only partly copied, so more of it sees the path's loss.

**Result.** On real daemons the slowest of 150 lookups took 0.094 s.

**Test.** `test_copies_of_small_messages_leave_room_for_lookups`, which fails on 0.2.0.
