# `--exclude '+ NAME'` was silently ignored

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** rsync includes that name. Vantage omitted it, by a later pattern, and exited with 0.

**Cause.** Only the prefix `- ` was known.

**Fix.** An include rule is a usage error.

**Test.** `test_include_rule_is_a_usage_error`.
