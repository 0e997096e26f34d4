# A UDP display prolonged the refusals after a dip

**Found by** the independent, model-run test of the core.

**Symptom.** A home on 20 Mbit/s received a display of 8 Mbit/s. After a dip to 5 Mbit/s for 3 s, its small lookups were often refused for 30 s or more.

**Cause.** An overload ends when the offered streams, times their mean size, fit. That size includes the bytes of open streams, divided among the
admitted ones. So each refusal inflated the demand that justified the next.

**Fix.** A route that fell below its usual load is also judged by that load: the overload ends once the capacity covers it again.

**Tried.** Not draining again for a frame's backlog changed nothing in a unit test.

**Test.** `AdmissionControllerTest.RefusalsBesideADisplayEndAfterADip`.

**Cost.** If replies grow larger during a dip, their overload can end once too early and be detected anew.
