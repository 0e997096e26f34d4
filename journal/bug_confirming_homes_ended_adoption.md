# Confirming an unknown number of homes ended a retired office's changes

**Found by** an independent, model-run test. With two of three offices lost, `ca revoke` demands `--revoke-homes`, which also discarded the additions and the policy.

**Cause.** One option confirmed the homes and declared a theft.

**First fix, withdrawn.** The retirement decided, and a new `--stolen` overrode it. Another such test showed the regression: 0.3.0's command for a stolen office, `--revoke-homes`,
kept the thief's changes if the office was retired (3 of 3 runs). Lost additions can be repeated, but a thief's access goes unnoticed, so the option that keeps must be the explicit one.

**Fix.** `--revoke-homes` ends the changes, as in 0.3.0. The new `--keep-changes` confirms the homes and keeps a retired office's changes. The refusal and the manual's procedure name it.

**Cost.** Whoever passes `--revoke-homes` for a retired office that was not stolen must repeat the additions and the policy that were not yet adopted. The command warns of that.

**Tests.** `test_retired_office_with_unknown_homes_keeps_its_changes_unless_stolen`, `test_declaration_of_theft_ends_a_queued_adoption_and_is_final`.
