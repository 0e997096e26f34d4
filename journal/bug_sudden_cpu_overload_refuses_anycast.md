# SERVICE.any is refused in a sudden overload of the CPU

Open. Found in the simulator: `cases/office_overload --cpu-us 250` refuses lookups in 33 of 72 seeds, 3,838 of about 520,000,
although the demand fits in two of the three offices.

**Cause.** Each office that detects its overload pauses its openers, which sends the whole load to the next, until all are paused.

**Tried.** [Five other ways to choose the office](anycast.md#a-sudden-overload-of-the-cpu), and moving refused streams to offices that
have just refused, without which the same 33 seeds refuse 4,105. Waiting out the pauses was not built: it would break P5's limit on
the time of a refusal.

**Test.** `AnycastScenarioTest.SuddenCpuOverloadIsShedWithoutRefusal` is an expected failure.
