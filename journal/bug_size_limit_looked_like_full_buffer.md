# A relay that dropped large packets looked like a full buffer

**Found by** `LossyUplinkTest`, seed 1980, after a change of timing.

**Symptom.** An upload got `overloaded` during the failover from a relay that dropped packets of over 700 bytes.

**Cause.** Packets of 600-700 bytes still arrived between the lost ones, so `OverflowDetector` counted several runs of loss.

**Fix.** A delivered packet counts only if it is about as large as the smallest lost one.

**Cost.** None measured.

**Test.** That seed failed without the fix.
