# One unreadable block ended a whole transfer

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** A `get` of a tree with one damaged file delivered none of the others, however often it was repeated.

**Cause.** Only a failed open became a failed entry. The protocol could not withdraw a file that was already
listed.

**Fix.** `FILE_ERROR` and `CHUNK_ERROR` fail that file alone, unless its stamp has changed. A receiver of 0.2.0
does not know them, so its transfer still ends.

**Test.** `test_file_with_a_read_error_fails_alone`.
