# SERVICE.any denied the new service of an office that was cut off from the others

**Found by** an independent, model-run test. The home could reach the service by its office's name, but got `unknown_service` for `SERVICE.any`.

**Cause.** A digest that matched one office's counted as proof that no office had a newer record. Only an office itself knows that.

**Fix.** `unknown_service` also needs each office to have confirmed, after the stream's open, that the held record is its latest (`RecordConfirmer`). An answer brings a newer record along, so the
stream then reaches the service. Without an answer the error is `unreachable`, and names the office. `any:SHARE` had the same mistake, and follows the same rule.

| Who asks the offices | Verdict, on paper except for the last |
|---|---|
| Nobody: an office vouches for those to which it has a link | A link does not show that the push of a record has arrived, and the service stays unreachable |
| Each home asks all | If the only listener of a service restarts, 6,000 homes open 240,000 sessions |
| The home's first office, for all its homes. A home asks only those that are silent to that one | Built. The round runs during the 1.4 s that the verdict takes anyway |

**Cost.** While any office is down and not revoked, a misspelt service gives `unreachable` after 2.5 s, instead of `unknown_service` after 1.4 to 2 s. While streams wait without a candidate, their home makes
two calls a second, and its office 2.5 to each other office. An office of which the opener has never had a record is not asked.

**Tests.** `OffersTest.NewServiceOfAnOfficeThatIsCutFromTheOthersIsReached`, `ServiceIsDeniedOnlyWhileEveryOfficeAnswers` and `DenialsAreTimelyAndNeedNoSessionToEachOffice`. On daemons,
`test_new_service_of_an_office_that_is_cut_off_is_reached` and `test_error_names_the_office_that_may_offer_a_service_or_share` fail without the fix.
