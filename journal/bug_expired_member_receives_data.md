# A member whose lifetime had ended kept receiving data

**Found by** the independent, model-run test of membership. Open and new streams to it worked for about
100 s more.

**Cause.** Only a responder's session scheduled an expiry check, and only for the opener's certificate.
The record stayed until the periodic cleanup.

**Fix.** Both ends schedule the check for both certificates, and the record of a certificate that is not
renewable is dropped at its expiry.

**Test.** `test_explicit_lifetime_ends_streams_to_the_member`.
