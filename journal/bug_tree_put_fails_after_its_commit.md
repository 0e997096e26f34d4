# A tree's put fails if the office crashes at the end of its commit (open)

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** The tree is complete, but the retry exits with 1. Its message says that the put may have taken effect.

**Cause.** Removing the staging directory ends the ownership. The receipt follows one sync later, on another disk.

**Tried.** Two options, on paper. A receipt stored earlier would confirm a tree whose root has neither its attributes nor
its sync, and a retry cannot add them without owning it. A retry that only compares, as
[a lone file's](bug_put_failed_after_crash_in_commit.md) does, needs a second mode in each step of a tree's commit. Both risk a
wrong success to avoid a truthful failure.

**Test.** `test_tree_continues_after_a_crash_at_the_end_of_its_commit`, expected to fail.
