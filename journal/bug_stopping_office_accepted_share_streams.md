# A stopping office accepted share streams, and then reset them

**Found by** an independent, model-run test of 44ad9e7a.

**Symptom.** A `get` or `put` whose open crossed the office's stop announcement failed under `--retry-timeout 0`, with `reset` or `outcome_unknown`, instead of waiting for the next process.

**Cause.** Share streams bypass overload admission, and the same function, `Session::AdmitStream`, also refused streams at a stopping node.

**Fix.** That refusal is now `Session::CheckServing`, which only internal services skip. The rest of `AdmitStream` concerns overload alone.
The limits on streams and memory (`StreamTable::CreateStream`), the check for a listener, and the hold on incoming streams never depended on the bypass.

**Test.** `test_command_that_crosses_the_stop_announcement_waits`.
