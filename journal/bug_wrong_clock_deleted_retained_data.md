# One start with a wrong clock deleted all retained data

**Found by** an independent, model-run test.

**Symptom.** After a daemon had run for 3 s with a clock 30 days behind or 8 days ahead, `history` was empty.

**Cause.** The sweep at the start trusted the wall clock, and used a test meant for locks, for which a time in the future also counts as old. Partial data and the records of results had the same flaw.

**Fix.** [A record's age counts only uptime](retention_rules.md#time).

**Cost.** Data stays longer by the machine's downtime, and by up to 6 hours for each reboot. That of 0.3.0 stays for one more whole period.

**Tests.** `test_wrong_clock_deletes_neither_retained_nor_partial_data` and `RetentionTest`.
