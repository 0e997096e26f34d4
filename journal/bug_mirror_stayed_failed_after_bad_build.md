# One bad build left a mirror `failed` for ever

**Found by** an independent, model-run test.

**Symptom.** Build 2 had an unreadable file, and build 3 lacked it. A mirror without `delete` installed build 3, but reported `is incomplete`.

**Cause.** No later transfer covered the marked name. For a `get` that is right, because the next source can be unrelated.

**Fix.** After a complete update, a mirror clears the marks that earlier commits have abandoned in its copy: what they name is then an extra entry.

**Cost.** One more walk, only if the copy cannot be inspected.

**Test.** `test_mirror_recovers_from_a_build_with_an_unreadable_file` fails on 0.3.0.
