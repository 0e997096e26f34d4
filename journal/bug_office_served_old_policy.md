# A restarted office served under its old policy

**Found by** three independent, model-run tests.

**Symptom.** An office that was down or restored during `policy apply` connected a member that the new policy denied, for as long as the fetch took.

**Cause.** Readiness compared only the revocations. The message that made the office ready merely started the fetch.

**Fix.** A comparison counts only once the office has, and has applied, its peer's policy. [catching_up.md](catching_up.md) has the options.

**Cost.** Such an office is ready one fetch later, and refuses streams if that ends more than 2.8 s after its start.

**Tests.** `RestartedOfficeAdmitsNobodyBeforeItHasTheLatestPolicy`, and `test_restarted_office_serves_no_stream_under_its_old_policy`, a race that 0.3.0 lost in 7 of 8 runs.
