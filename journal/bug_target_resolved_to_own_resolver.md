# A short target name led to the node's own resolver

**Found by.** An independent, model-run test.

**Symptom.** With `search example.com`, `target = "assets:80"` and a claim of `assets.example.com`, one request opened streams in a loop until no descriptor was left.

**Cause.** The resolver omitted only the literal names of targets and seeds.

**Fix.** A lookup that returns an address of the node's resolver is discarded, the resolver withdraws that address's name, and the lookup is repeated.
Discarding alone would freeze the target's address. Omitting every name that begins with the target would also omit names that no search domain leads to.

**Cost.** After a start, such a service can refuse streams until its second lookup, about a second later.

**Test.** `test_name_that_a_short_target_leads_to_is_omitted` and `test_name_that_a_short_seed_leads_to_is_omitted`.
