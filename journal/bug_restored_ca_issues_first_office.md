# A restored CA directory issued a second first office

**Found by** the independent, model-run test of the operator's tools. With its seed unreachable, that
office served a revoked member.

**Cause.** The directory that predates the first office has the content of a new CA, and a first office must start
although its seeds do not exist yet.

**Fix.** `CA/origin` holds its own birth time, as an office's revocations do, and is rewritten for each office. In a CA
without that file, the times of `root.key` decide. A first office from a copied CA founds a mesh only once all its
seeds have answered.

The independent, model-run review of that fix suspected another way, and tests showed three. The office still counted its disk
as intact, so three homes without a lease made it ready. It founded a mesh if its seeds were such homes. It also vouched for a
second office from the same copy, which then made it ready. Such an office now reports no intact disk, and becomes an
ordinary new office once it meets a member that is ready or has an intact disk.

That kept the replacement of a lost only office waiting if any home had kept running, as the independent, model-run review of
membership found. If the CA has revoked earlier offices, a ready home is no news. The office then waits only until each such home
has no lease and holds the same revocations and public records, and until every office in those records has answered that it is new.

**Cost.** If a new CA is moved to another file system before its first office, that office waits for its seeds or
for `force-ready`. A reissued only office also waits for a ready home that goes offline before that comparison, until it restarts.
It waits for a new office that has started and stopped too: after a restart, it cannot tell that record from one that a home reported.
Accepting a majority until a ready home was met ended that wait, but was undone: the independent, model-run review showed that the
office then ignored one that a restarted home had reported, and served a revoked member.
`test_replacement_from_a_restored_ca_needs_only_a_majority` is the expected failure.

**Still open.** A rollback below the file system equals a new CA bit for bit.
`test_office_from_a_snapshot_of_the_ca_waits_for_its_seeds` is expected to fail, as is
`test_replacement_from_a_restored_ca_does_not_wait_for_a_stopped_home`.

**Tests.** `test_restored_ca_replaces_the_only_office_beside_a_running_home`,
`test_office_from_a_restored_ca_waits_for_its_seeds`, `test_offices_from_a_restored_ca_do_not_make_each_other_ready`,
`test_homes_without_a_lease_do_not_vouch_for_an_office_from_a_restored_ca`, `test_ca_that_was_moved_founds_a_mesh_whose_seeds_answer`.
