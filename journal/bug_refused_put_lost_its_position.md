# A put that waits for admission can overwrite a later one

**Found by** reading the code while ordering waiting puts. This bug is open.

**Symptom.** A member runs 64 transfers, so its next put is refused and retries. A later put to the same path is
confirmed meanwhile, and the first then replaces it. Both exit with 0.

**Cause.** The server refuses the stream before it resolves the destination, so the put is not in the upload queue.

**Fix.** None has been tried. The accepting thread must not touch a share's disk, so it would have to queue the put
under its unresolved path.

**Test.** `test_upload_that_waits_for_admission_does_not_undo_a_later_one`, which is expected to fail.
