# A reload that fails on a syntax error is not in log or health

**Found by.** The independent, model-run test of operations.

**Symptom.** `vantage reload` exits with 2, and `/healthz` stays 200.

**Cause.** With an error before the first table, the command cannot find the socket.

**Fix.** It parses each top-level line alone. An error in the line of `state_dir` or `socket` itself still leaves it
without a daemon to tell.

**Test.** `test_syntax_error_near_the_top_level_keys_shows_in_health`.
