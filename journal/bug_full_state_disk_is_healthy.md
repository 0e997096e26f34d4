# An office that can store nothing reports good health

**Found by.** The independent, model-run test of the operator's tools.

**Symptom.** `ca invite` and `ca revoke` fail, while health is `ok`.

**Cause.** Write errors of the state store are only logged.

**Fix.** The store keeps the error of each failed background save, which health and `doctor` show, and repeats the
save every 5 s. That also repeats a failed save of the relay quota, which nothing did before. A disk that fills up
shows only once the daemon has something to save.

**Test.** `test_failed_save_shows_in_health_until_a_retry_succeeds`,
`FileStateStoreTest.FailedBackgroundSaveIsReportedAndRepeated`.
