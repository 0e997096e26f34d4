# Two copies of the only office did not report the clone

**Found by** the independent, model-run test of the operator's tools. Both reported `ok`, and they split
the requests.

**Cause.** Only another office returns a clone's record. A home sends to one of the two at a time.

**Fix.** The only office queries the other addresses of its own saved record, of any newer record of its name, and of
any query that carries its name. The answers enter the existing count of conflicts, so a replayed one is none.
Copies that cannot reach each other stay unreported.

**Cost.** After a move, three queries go to each former address.

**Test.** `test_cloned_only_office_is_reported`.
