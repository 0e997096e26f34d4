# `get --delete` and a time namespace deleted retained data

**Found by** an independent, model-run test.

**Symptom.** A `get --delete` above a share deleted its history with it. A start in a time namespace with an offset of 100 days expired everything.

**Cause.** Only an upload spared the histories in what it displaced. An equal boot ID was taken for an equal clock.

**Fix.** Every transaction spares them, and a `get` reports where they remain. The uptime omits the namespace's offset.

**Cost.** What such a `get` spares stays until a person deletes it.

**Test.** `test_get_that_deletes_a_share_spares_its_retained_data`, `test_offset_of_a_time_namespace_is_no_uptime`.
