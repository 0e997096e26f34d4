# A policy from a pipe was committed as empty

**Found by** an independent, model-run test. `policy apply /dev/stdin` withdrew every rule, and `policy check` accepted any text.

**Cause.** `ReadBoundedFile` read `st_size` bytes, which is 0 for a pipe.

**Fix.** It reads to the end. An empty pipe is refused, because it usually means that its writer failed. A configuration from a pipe is refused, because a reload would find it empty.

**Cost.** Removing every rule needs an empty file.

**Tests.** `test_policy_input.py`.
