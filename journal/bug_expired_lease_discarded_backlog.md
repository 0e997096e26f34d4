# A home's outage discarded the closed messages in its backlog

**Found by** the independent, model-run test of the core. Release 0.2.0 delivers them.

**Symptom.** 20 closed messages waited for `accept` at a home, which was then offline for 13 s. Accepting them meanwhile lost all 20.

**Cause.** `Accept` checks the opener again, and discarded the data after any error, including that of an expired lease.

**Fix.** Only a denial discards a closed stream that has arrived whole. It passed the check under a valid lease when it arrived,
like the unread data of an accepted stream. Any other stream is still refused, which its opener can retry.

**Cost.** A home that is cut off delivers such a message even if its sender has been revoked since, unknown to the home.

**Test.** `ClosedStreamTest.OnlyADenialDiscardsAMessageThatWasAdmitted` failed without the fix.
