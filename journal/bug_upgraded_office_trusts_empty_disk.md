# An office from 0.1.0 trusted an empty disk

**Found by** the independent, model-run test of the operator's tools. It served a revoked member.

**Cause.** An intermediate without records was taken for the first office.

**Fix.** Such an office is new, and waits for its seeds.

**Cost.** A mesh that 0.1.0 issued and never ran may need `force-ready`.

**Test.** `test_office_of_0_1_0_that_never_ran_waits_for_its_seeds`.
