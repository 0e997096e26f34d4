# A restored CA directory issued a second first office

**Found by** the independent, model-run test of the operator's tools. With its seed unreachable, that
office served a revoked member.

**Cause.** The directory that predates the first office has the content of a new CA, and a first office must start
although its seeds do not exist yet.

**Fix.** `CA/origin` holds its own birth time, as an office's revocations do, and is rewritten for each office. In a CA
without that file, the times of `root.key` decide. A first office from a copied CA founds a mesh only once all its
seeds have answered.

**Cost.** If a new CA is moved to another file system before its first office, that office waits for its seeds or
for `force-ready`.

**Still open.** A rollback below the file system equals a new CA bit for bit.
`test_office_from_a_snapshot_of_the_ca_waits_for_its_seeds` is expected to fail.

**Tests.** `test_office_from_a_restored_ca_waits_for_its_seeds`, `test_ca_that_was_moved_founds_a_mesh_whose_seeds_answer`.
