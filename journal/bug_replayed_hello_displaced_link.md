# A replayed hello displaced the working link

Found by the independent, model-run test of relays. Requests took 2 s or failed.

**Cause.** Any other setup key was taken for a newer process.

**Fix.** A node drops the last 65,536 hellos whose links came up, and probes a link that it displaces.

**Cost.** It [delayed the start of a clone](bug_clone_became_ready_late.md).

**Test.** `LinkTableTest`.
