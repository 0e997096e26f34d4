# Any change published a restored share, and a confirmation did not

**Found by** independent, model-run tests. These were the known issues M2, M6, M9 and M10, and two leads.

| Symptom | Cause | Fix |
|---|---|---|
| After a restore, an upload took an office's mirror of the whole share back to the old `latest`. Homes followed after a snapshot or a move of `state_dir`. After a snapshot, the lost uploads were deleted | The loss was inferred from signs, and one change counted for all entries | [Epochs, and evidence for each entry](mirror_epochs.md) |
| A snapshot whose build the mirror no longer had as an ancestor went unnoticed | The same | The same |
| A home behind such an office refused a confirmation, and older files | The office passed on nothing about a path inside its copy | It passes on the origin's changes, and the lost states that it has replaced |
| A rollback after a move of the origin was refused | An origin's absence from the list of offices was no proof of its retirement | The mirror asks for the origin's record, or the denial of its name |
| Behind an office without `delete`, deletions were refused for ever | Only the origin's storage had an ID | [That office's copy has one](mirror_epochs.md#an-office-without-delete) |
| A mirror that names its source could fetch a later version than was announced, and then return to the announced one after a restore | It recorded the announced publication | It records the fetched version, just after that scan time |

**Tests.** `test_mirror_lost_states.py`, `test_rollback_follows_a_move_of_the_origin`, `test_rollback_follows_the_revocation_of_the_origin`, `PublicationOrderTest`, `ChangeDetectorTest`, and `RestoreCampaign` in `test_mirror_campaign.py`.
