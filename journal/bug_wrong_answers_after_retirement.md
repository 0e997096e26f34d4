# Two wrong answers after `ca retire`

**Found by** the independent, model-run test of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| `ca invitations --json` listed a moved home twice | The ledger has an entry for each signer | Each name is listed once |
| `ca delegate` exited with 0 for a retired office, which still could not sign | The retirement covers the new intermediate too | It refuses |

The first fix also refused after `--out`, which may never be published, as an independent, model-run review found. Only
`retired/NAME.distributed` counts now (`test_unpublished_retirement_does_not_prevent_a_delegation`).

**Test.** `test_commands_answer_correctly_after_a_retirement`.
