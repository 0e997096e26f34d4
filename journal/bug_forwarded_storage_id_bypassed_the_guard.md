# A mirror deleted its files for a reinstalled origin, through another office

**Found by** an independent, model-run test.

**Symptom.** An `any:` mirror refused the deletion from a reinstalled origin, and then accepted it from an office that had
newly mirrored that origin. No copy remained. It also accepted it from the origin after one update from an office without `delete`.

**Cause.** The mirror trusted the guard of an office that passes a publication on, and adopted that office's storage ID. That guard
is vacuous if the office has no earlier ID, no file to delete or no `delete`.

**Fix.** [Each mirror applies its own guard, and adopts only a verified ID](storage_identity.md). It compares its copy as soon as
the ID changes. While it refuses new storage, an `any:` mirror moves to an office with a later build; it had stayed with the origin.

**Cost.** A real loss must be confirmed at each mirror. A mirror reads its fill record once a second.

**Tests.** The first four in `tests/process/test_mirror_storage.py`.
