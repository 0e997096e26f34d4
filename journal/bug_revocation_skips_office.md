# `ca revoke` and `ca cancel` skipped a running office

**Found by** the independent, model-run test of membership and that of durability. They exited with 0 at
an office that lacked the record of another.

**Cause.** Offices were listed from records.

**Fix.** They come from the ledger too, and every answer names the responder's offices: see [the quorum
rule](office_quorum.md).

**Cost.** An office that was issued and has never run is awaited.

**Test.** `test_office_without_a_record_is_still_awaited`.
