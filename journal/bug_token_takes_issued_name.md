# A token takes a name from `ca issue` whose machine has not run

**Found by** the independent, model-run test of membership. That of the operator's tools found the opposite order: `ca issue` gave
out the name of a home that had joined.

**Cause.** `ca issue` neither asked nor told the offices.

**Fix.** If its configuration leads to a running daemon, it asks a majority of the offices for the name before it stores anything, and refuses
one that another machine holds. Afterwards a majority stores the certificate as a reservation and reports the name's other
holders in the same step. A join reads a majority after it has stored its certificate, so one of two concurrent commands sees the other.
`ca publish CA/issued/NAME` takes the second step for a CA outside the mesh.

| Option | Why not |
|---|---|
| Refuse the names in an office's own `node:` rules | It misses the rules of other nodes, and refuses a machine whose rule was written before its join |
| Put the issued names into tokens | Offices sign those, not the CA. A later office already gets the names |
| Reserve before the CA stores the certificate | If `--out` is unwritable, the name stays with a key that nobody has |
| Fail without a reservation | The first office, and the replacement of the only one, have no mesh to ask |

Two independent, model-run reviews found these faults in the first versions:

| Symptom | Fix | Test |
|---|---|---|
| With any office down, each `ca issue` took 4.3 s | A majority of voters suffices | `test_majority_reserves_a_name` |
| A refused certificate was stored, and ended an expired holder's renewals | An office that knows another holder stores nothing | `RefusedReservationDoesNotEndRenewals` |
| A conflict in the second step left a usable identity | It is deleted | `test_issue_that_finds_a_holder_late_leaves_no_identity` |
| Then a holder with an unpublished revocation prevented the reservation | The request names that revocation's time | `test_name_of_a_joined_home_is_issued_only_after_its_revocation` |
| A majority with only a claim hid the signer's certificate | Such an office does not end the wait | `ClaimOfACrashedSignerDoesNotEndRenewals` |
| With 2,048 reservations, every response to an office of 0.2.0 was truncated, so it never voted | It gets only entries that it can store | `OfficeOfRelease020GetsNoEntryThatItCannotStore` |

**Cost.** Without a majority, `ca issue` on a member takes up to 6 s, and warns.

**Still open** for a name that is issued outside the mesh and not published, and while a signer runs 0.2.0. Take two runs in which
an offline CA did and did not issue the name. The offices have the same disks and get the same packets in both, and the
second run must grant the join. Only separate name spaces would tell them apart, and they would invalidate existing names and rules.

A signer of 0.2.0 honours some tokens without any other office, so no majority can bind it. It also reads only plain certificates, which
cannot be taken back: one from a `ca issue` that is then refused would end the renewals of the name's holder.

**Tests.** `test_issued_names.py`. `test_token_does_not_take_an_issued_name` and `TokenTakesNoIssuedNameBesideASignerOfRelease020` are expected
to fail.
