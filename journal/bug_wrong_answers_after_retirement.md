# Two wrong answers after `ca retire`

**Found by** the independent, model-run test of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| `ca invitations --json` listed a moved home twice | The ledger has an entry for each signer | Each name is listed once |
| `ca delegate` exited with 0 for a retired office, which still could not sign | The retirement covers the new intermediate too | It refuses |

**Cost.** None.

**Test.** `test_commands_answer_correctly_after_a_retirement`.
