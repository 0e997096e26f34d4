# An expired office could not be retired

**Found by** the independent, model-run test of the operator's tools. `ca issue` asked for a revocation, `ca revoke`
for a retirement, and `ca retire` denied that it was an office. Only `--revoke-homes` remained.

**Cause.** `ca retire` accepted only the unexpired offices of the quorum. Also, the count of offices that the expired one
had last reported made the other believe in an unknown office, and so confirm nothing.

**Fix.** It also accepts an office of the CA directory or a name on which homes depend, and an office whose record is held is not unknown.
The manual now says to revoke an expired office before issuing
it again: the CA cannot know whether [it has renewed itself](bug_ca_reissues_renewed_name.md).

**Test.** `test_expired_signing_office_is_replaced_without_its_homes`.
