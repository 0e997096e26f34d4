# A forward clock step deleted valid tokens

**Found by** the independent, model-run test of durability. 60 days during one cleanup sufficed.

**Cause.** One reading of the clock decided a deletion.

**Fix.** Expired invitations are only hidden, until the ledger is half full (131,072 entries).

**Cost.** They stay on disk.

**Test.** `TokenOutlastsAForwardClockStep`.
