# Puts of deep trees failed at the descriptor limit

**Found by** an independent, model-run test.

**Symptom.** At a limit of 1,024, 29 of 300 simultaneous puts of a tree of depth 120 ended with `outcome_unknown`.

**Cause.** A walk holds a descriptor for each level, which the admission does not count. Before the first change a shortage was `overloaded`, and the command retried. After it, every error was final.

**Fix.** A shortage stays `overloaded`, and the command resumes the commit as after a crash. All 300 succeed. If it gives up, it reports `outcome_unknown` as before.

A second independent test lowered the limit for moments, and found two more exits. A shortage before the record was written, whose revert failed too, was still final. And a put that had waited for another
took a shortage for the loss of its home, began again, and failed with `File exists` (26 of 1,030). Both now retry.

**What remains.** The depth is unknown at the admission, so such puts still reach a low limit and repeat work: those 300 took 52 s, and once over two minutes on a busier machine, against about 35 s with the failures.

**Tests.** `test_puts_of_deep_trees_resume_at_the_descriptor_limit`, `ShortageTest`.
