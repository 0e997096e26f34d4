# A limit that uploaders did not use yet renewed their overload

**Found by** the [recovery campaign](recovery_campaign.md), seed 107.

**Symptom.** After a drop in rate under 228 uploaders, the queue returned every few seconds. In eight seeds, the median accepted upload took
2.0-5.2 times its floor.

**Cause.** Their gaps last seconds, so a higher limit showed no delay for that long. It rose to 1.2 times the capacity while a fifth was carried.

**Fix.** While gaps exceed 0.5 s, the limit rises beyond 65% of the capacity only to twice the carried rate. The medians are now 1.5-3.0.

**Test.** `test_overload_by_hundreds_of_uploaders_does_not_recur`.

**Cost.** With that many uploaders, the limit can return a few steps later after a dip.
