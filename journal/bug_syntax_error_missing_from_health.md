# A reload that fails on a syntax error is not in log or health

**Found by.** The independent, model-run test of operations.

**Symptom.** `vantage reload` exits with 2, and `/healthz` stays 200.

**Cause.** With an error before the first table, the command cannot find the socket.

**Fix.** Open; not attempted.

**Test.** `test_reload_with_a_top_level_syntax_error_shows_in_health`, an expected failure.
