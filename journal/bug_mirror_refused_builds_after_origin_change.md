# A mirror refused every build after an upgrade or a move of its origin

**Found by** an independent, model-run test, before the release.

**Symptom.** An `any:` mirror that was off during the upgrade from 0.3.0, or while publishing moved to another office, refused a rollback and all builds with fixed times.

**Cause.** No history connected the two origins, so the rule for independent offices demanded newer files. Release 0.3.0 had also recorded an office as the origin of a part of its mirror.

**Fix.** A record of 0.3.0 follows the office that it names, if that forwards another origin. Equal file times suffice if the copy's origin forwards the offer, or no longer offers the share and all offices agree.

**Cost.** In those cases, a late upload of an old build with fixed times passes for a new one, as in 0.3.0. A rollback after a move was [fixed later](bug_restored_share_published_by_any_change.md).

**Test.** `test_build_with_fixed_times_follows_a_move_of_the_origin` and `test_record_of_release_0_3_0_follows_the_office_that_it_took_for_the_origin`.
