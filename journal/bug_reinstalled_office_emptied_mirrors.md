# A reinstalled office deleted every other copy of its share

**Found by** an independent, model-run test.

**Symptom.** An office returned with its identity and an empty disk. Within seconds, its mirrors deleted the last copies
of a confirmed `put`.

**Cause.** Nothing told a new disk from a share whose files had been deleted.

**Fix.** A publication has [a storage ID](absence_is_not_deletion.md). If a node's ID changes, or its source has no file,
an update that would delete a file changes nothing. The mirror adopts the new ID once it matches without that.

**Cost.** A mirror that was offline while its source was reinstalled, restored and then lost a file needs
`allow_empty_source` once.

**Tests.** `test_mirror_deletes_nothing_for_a_reinstalled_source_until_that_is_restored` and
`test_mirror_follows_an_emptied_source_only_with_consent` fail on 0.3.0.
