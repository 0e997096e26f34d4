# A mirror deleted an upload through a bind mount, or a later mirror that had moved into it

**Found by** an independent, model-run test.

**Symptom.** A subdirectory of a mirror was bind-mounted into a writable share, or the reverse, and the mirror deleted a confirmed `put`. The first of two mirrors deleted the second's excluded files after that had moved into it.

**Cause.** The check compared only the two roots, and a mirror only with those before it.

**Fix.** A tree is its root and each mount below it, whose other paths come from the mount table alone, so that a stalled mount delays nothing. Each mirror is compared with all others. Only a policy's mirror at or above the owner's does not stop that.

**Cost.** Both of two overlapping mirrors stop.

**Test.** `test_mirror_may_not_share_a_subdirectory_by_a_bind_mount`, `test_mirror_spares_another_that_has_moved_into_it`.
