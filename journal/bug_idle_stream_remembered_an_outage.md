# One short outage of an office removed an idle stream's long timeout for good

**Found by** independent, model-run tests (streams-3, connectors-5). After a pause of 5 s at the office, a later outage of 20 s at the home ended its idle connections to `SERVICE.any` and to host names.

**Cause.** The report that the office was down was stored in the stream, and only data cleared it.

**Fix.** The session keeps the time of that report, which counts only within the same stall.

**Cost.** None.

**Test.** `DatagramServerTest.IdleStreamForgetsAReportOnceItsOfficeHasRecovered`.
