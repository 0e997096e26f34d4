# New streams were refused long after persistent connections had filled a link

**Found by** the independent, model-run test of the core. Release 0.2.0 refused for at most 6 s.

**Symptom.** After 40 s of lookups on keep-alive connections, or of a UDP flow, most small requests on the idle link got `overloaded` for
16-44 s.

**Cause.** `AdmissionController` divided the bytes of all streams by the number of new ones. That mean reached megabytes, and only admitted
streams renewed it, which it prevented.

For uploads, the downlink's capacity was also measured net of those connections, as 0.1 Mbit/s, and never regained their rate.

**Fix.** In an overload, the mean is at most 1 s of the capacity, and twice the recent bytes per recent stream. The capacity regains what open
streams stop using.

A first bound decayed between rare admissions. The independent, model-run review then found accepted uploads of 45 KB at 8-11 times their floor.
`test_overload_by_large_uploads_with_jitter_keeps_accepted_ones_fast` covers that.

**Test.** `test_refusals_end_after_the_load_of_open_connections` and
`AdmissionControllerTest.RefusalsEndAfterOpenStreamsHaveFilledTheLink`. On real daemons, with the bottleneck at either end, no
request was refused from 4 s after the load.

**Cost.** An overload of replies that each take over 1 s of the link admits up to one a second, and relies on draining.
