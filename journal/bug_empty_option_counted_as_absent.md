# An empty option value counted as an absent option

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** With an unset shell variable, `ca revoke --out ""` revoked at once, `--lifetime ""` never expired, and `ca invite --name ""`
admitted any name.

**Cause.** The commands use the empty string for an option that was not given.

**Fix.** The parser rejects an empty value of every option that takes one text.

**Cost.** A script must omit such an option instead of passing an empty value.

**Test.** `test_empty_option_value_is_not_taken_for_an_absent_option`.
