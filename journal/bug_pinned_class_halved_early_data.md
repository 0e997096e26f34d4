# With a pinned class, only half of the early data left with the open

- **Finder:** two independent, model-run tests.
- **Symptom:** A request of 128 KiB took another round trip. If it was closed and its daemon stopped before the accept, it was lost, with a log line.
- **Cause:** The initial credit is 64 KiB, and a pinned stream never overdrew it, because its frames have no bits that refuse an overdraft.
- **Fix:** A pinned stream's opener overdraws as long as it has written at most 128 KiB. A session's first flight cannot be refused in the class `auto` either.
- **Cost:** A receiver can hold 64 KiB more for each such stream, within the session's 16 MiB of overdrafts.
- **Test:** `test_all_early_data_arrives_before_the_accept`.
