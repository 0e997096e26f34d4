# A mirror on a stalled file server delayed unrelated shares

**Found by** an independent, model-run test, in its review of an earlier fix.

**Symptom.** With three such mirrors, a `get` of one byte from a local share took 9.1 s. 0.3.0 took at most 0.17 s.

**Cause.** Opening a share resolves every mirror's path, and waited 3 s for one after the other.

**Fix.** The paths are resolved concurrently. One that has answered before is waited for during 100 ms, once for each
stall. The script's `get` then took 0.17 to 0.22 s.

**Cost.** A mirror that has never answered still delays requests during 3 s, once. If a resolution takes longer than 100
ms, a request uses the previous result.

**Tests.** `test_share_does_not_wait_for_each_stalled_mirror` fails without the fix.
