# SERVICE.any denied a service that had just been offered

Found by a model-run review on real daemons: `unknown_service` just after a library listener had restarted.

**Cause.** The opener took the records that it held for the truth. An office signs at most one record a second, and
the push of a record can be lost, which a home noticed only at its next status exchange, up to 20 s later.

**Fix.** A stream without a candidate waits, and its opener compares digests with its offices. `unknown_service`
needs a match 1.4 s or more after the open; without one the error is `unreachable`. An office that lacked the
service is asked again if its record changes meanwhile.

The second independent test of operations then saw `unknown_service` for streams that had waited for a graceful restart, because
the new process's first record was final for them at once. No answer is now final for 3 s after an office with services restarts.

**Cost.** `unknown_service` takes 1.4-2 s instead of none. `AnycastTest.HomeDoesNotQualify` required an answer in no
time, which no opener can give correctly, and now requires one within 2 s.

**Tests.** `OffersTest.ServiceIsReachedAsSoonAsItIsOfferedAgain`, `NewServiceIsReachedAlthoughItsRecordWasLost`,
`HomeThatIsOfflineDoesNotDenyService`, `ServiceIsNotDeniedWhileItsOfficeRestarts` and
 `OfficeThatLackedServiceIsAskedAgainAfterNewRecord`.
