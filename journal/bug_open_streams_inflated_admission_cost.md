# New streams were refused long after persistent connections had filled a link

**Found by** the independent, model-run test of the core. Release 0.2.0 refused for at most 6 s.

**Symptom.** After 40 s of lookups on keep-alive connections, or of a UDP flow, most small requests on the idle link got `overloaded` for
16-44 s.

**Cause.** `AdmissionController` divided the bytes of all streams by the number of new ones. That mean reached megabytes, and only admitted
streams renewed it, which it prevented.

**Fix.** In an overload, the mean is at most 1 s of the capacity, and twice the bytes per stream of the last half second.

**Test.** `AdmissionControllerTest.RefusalsEndAfterOpenStreamsHaveFilledTheLink`. On real daemons, with the bottleneck at either end, no
request was refused from 4 s after the load.

**Cost.** An overload of replies that each take over 1 s of the link admits up to one a second, and relies on draining.
