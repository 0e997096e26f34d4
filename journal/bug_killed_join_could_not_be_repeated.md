# An interrupted `join --resolve` or `--mirror-directory` could not be repeated

**Found by** an independent, model-run test.

**Cause.** Both options were refused if the configuration existed, also if the first attempt had written it.

**Fix.** They are accepted if the file has the tables that they would write. This costs nothing.

**Test.** `test_killed_join_can_be_repeated_with_the_options_that_it_has_written`.
