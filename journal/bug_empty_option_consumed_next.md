# An empty `--exclude=` consumed the next option

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** `get --delete --exclude= --exclude=/saves`, as from an empty shell variable, deleted `saves` and exited with 0.

**Cause.** CLI11 reads `--option=` as `--option`, and takes the next argument as its value.

**Fix.** Every command rejects such an argument with exit code 2.

**Test.** `test_empty_option_value_does_not_consume_the_next_option`.
