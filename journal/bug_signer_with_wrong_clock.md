# One signer with a wrong clock overruled the others

**Found by** the independent, model-run test of durability. It honoured an expired token, signed an
expired certificate, and gave away a running member's name.

**Cause.** Only its own clock counted.

**Fix.** A vote counts only if the two clocks are within 5 minutes, and the latest of them judges the
token.

**Cost.** An office with a wrong clock neither invites nor enrols.

**Test.** `OfficeWithAWrongClockEnrolsNobody`.
