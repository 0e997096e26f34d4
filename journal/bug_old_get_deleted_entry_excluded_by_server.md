# A `get --delete` of 0.2.0 deleted an entry that only the server excluded

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** Both trees have `saves`. A command of 0.2.0 with `--delete --exclude '***/saves'` deletes it and exits with 0.

**Cause.** The server omitted the entry by [today's rules](bug_patterns_differed_from_rsync.md), and the command's older rules did
not protect it. A request of 0.2.0 does not say whether it deletes.

**Fix.** The server parses the patterns of such a request as 0.2.0 does, so both sides exclude the same entries. Refusing the
patterns, as for a `put`, would also have failed the gets that delete nothing.

The released 0.2.0 ran `get --delete` between equal trees with random patterns, 1,385 times against each server. Before, 22 patterns
deleted files or failed the command. Now none does.

**Cost.** The parser has a second mode. A command of 0.2.0 keeps that release's differences from rsync.

**Test.** `test_old_get_receives_every_entry_that_it_does_not_exclude`.
