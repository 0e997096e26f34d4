# An origin kept failing gets after its temporary directory had been full

**Found by** an independent, model-run test. Gets of a large build failed for 32 to 63 s after the space had returned, and for over 130 s with 0.3.0.

**Cause.** A temporary database keeps its first error. The origin reused the snapshot with that database as long as the stamps were equal, even after a new scan.

**Fix.** A snapshot with a failed database is dropped at the next request. The first `get` after the fault now succeeds.

**Test.** `test_get_succeeds_once_the_temporary_directory_of_its_origin_has_space`.
