# The packages lacked the upgrade steps

**Found by** the independent, model-run test of the operator's tools.

**Symptom and cause.** The installed manual refers to `CHANGELOG.md` for upgrades, but only `docs/` was installed.

**Fix.** The packages install it beside the manual.

**Test.** `tests/process/test_packages.py` reads it.
