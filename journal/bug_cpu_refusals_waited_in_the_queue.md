# Refusals waited in the queue at the onset of a CPU overload (partly fixed)

**Found by** `CpuOverloadTest.ExcessIsRefusedQuicklyUntilOverloadEnds`, once the
[simulator's clock](bug_simulated_clock_hid_cpu_wait.md) was corrected. Other seeds of it had failed as often before.

**Symptom.** Streams were refused after 0.21 s, where P5 allows 0.18 s.

**Cause.** A small office serves what arrives while its openers learn of a pause, unless 0.6 s of work is queued. Detecting a
threefold overload takes long enough to queue about that much.

**Fix.** That limit is 0.8 s. Of seeds 1-40, the test fails in 7 instead of 17, and of 40 fresh ones in 8 instead of 11.
A limit of 1 s gained no more. The rest belongs to the [queued onset](bug_overload_onset_is_queued.md).

**Cost.** At ten times the capacity, the slowest outcome takes 1.3 s instead of 1.2 s, and 1% fewer requests are served.
