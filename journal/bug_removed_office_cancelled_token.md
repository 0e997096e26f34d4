# Removing a retired office cancelled another office's token

**Found by** the independent, model-run test of the operator's tools, which also found that joins with a much-used token delayed requests.

**Cause.** Each step of a join decoded every certificate of the token, and cancelled the token if any was revoked, even one that
a move had superseded.

**Fix.** A member counts as revoked only if all certificates of its enrolment are. The ledger keeps the uses decoded.

**Cost.** An office holds each use of a token in memory twice.

**Test.** `HomeThatLeftARevokedOfficeIsNoRevokedUser`.
