# An unpublished revocation replaced a published one in the CA

**Found by** the independent, model-run test of the operator's tools, as a lead from the code.

**Cause.** The CA kept one revocation for each name. If a reused name's was signed with `--out` and never published, the repair of the
only office left it out, and so had none for the earlier holder.

**Fix.** `ca revoke --out` first copies the existing file to `revoked/NAME.SECONDS`, which the repair's loop includes. New
offices get it too, unless it was itself signed with `--out`.

**Cost.** A revocation that was signed twice and never published has two files to leave out.

**Tests.** `test_second_revocation_of_an_office_keeps_the_published_one`, a case that an independent, model-run review found, and
`test_unpublished_revocation_keeps_that_of_an_earlier_holder`.
