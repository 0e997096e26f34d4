# Refused messages to one `SERVICE.any` held those to another

**Found by** a review of the retries after a restart. Reproduced in a unit test.

**Symptom.** After a graceful restart, closed messages to a healthy service waited for as long as those to an overloaded one were retried,
which is up to 60 s.

**Cause.** The first refusal of a round ended the attempts for its destination, and all anycast services have the same destination ID.

**Fix.** It ends only the attempts for the same destination and service.

**Cost.** One refused attempt per service and round, instead of one per destination.

**Test.** `StreamDispatcherTest.RefusedMessagesDoNotHoldThoseOfAnotherService` failed without the fix.
