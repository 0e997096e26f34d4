# A home that joined with a stolen office's token survived that office's revocation

**Found by** an independent, model-run test. The token led to another office, which signed the certificate.

**Cause.** The certificate did not name the office that had chosen its groups.

**Fix.** The token's signer is a former signer of the certificate until it is retired, as after a [renewal](bug_renewal_outlasts_stolen_office.md).

**Cost.** 13 bytes in such a certificate. Certificates that 0.3.0 issued lack the entry; `ca invitations` lists the members of each office's tokens.

**Test.** `CertificateDoesNotOutlastTheRevocationOfItsTokensOffice`.
