# SERVICE.any is refused in a sudden overload of the CPU

Open. Found in the simulator: `cases/office_overload --cpu-us 250` refuses lookups in 33 of 72 seeds, 3,838 of about 520,000,
although the demand fits in two of the three offices.

**Cause.** Each office that detects its overload pauses its openers, which sends the whole load to the next, until all are paused.

**Tried.** [Five other ways to choose the office](anycast.md#a-sudden-overload-of-the-cpu), and moving refused streams to offices that
have just refused, without which the same 33 seeds refuse 4,105. Waiting out the pauses was not built: it would break P5's limit on
the time of a refusal.

A later attempt added to an office's cost for each stream that the opener has open there (72 seeds of 6 s):

| Added cost per open stream | Seeds with a refusal | Refusals |
|---|---|---|
| None (kept) | 34 | 5,207 |
| 20 ms, for refused streams | 39 | 6,146 |
| 5 ms | 22 | 4,103 |
| 20 ms | 8 | 1,361 |

The last helps, but a home with a few idle connections would leave its fastest office without any overload.

**Test.** `AnycastScenarioTest.SuddenCpuOverloadIsShedWithoutRefusal` is an expected failure.
