# A service that replaces a stopped office's is found late

**Found by** the independent, model-run review of the client fixes. Release 0.2.0 has it too.

**Symptom.** For up to 5 s after another office began to offer it, 2 to 26 of 560 requests to `SERVICE.any` got `unreachable`.

**Cause,** by reading: an opener compares its records only if none lists the service, not if all listed offices are down.

**Fix.** It now compares them in both cases.

**Test.** `OffersTest.ReplacementOfAStoppedOfficeIsReachedAlthoughItsRecordWasLost` failed without the fix.
