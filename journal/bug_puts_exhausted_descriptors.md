# Simultaneous puts failed at the descriptor limit

**Found by** an independent, model-run test.

**Symptom.** With a low `RLIMIT_NOFILE`, some of 60 simultaneous puts failed instead of waiting (R2).

**Cause.** A share admitted 1,024 uploads whatever the limit, and a failed `open` is a permanent error.

**Fix.** A share admits one upload for every 12 descriptors. The others get `overloaded`, and retry. An upload of a shallow tree used about six.

**What remains.** The count is for each share, so that a stalled one blocks no other, and it ignores the daemon's connections. Several full shares, or very deep trees, can still reach a low limit.

**Test.** `test_puts_wait_at_the_descriptor_limit`.
