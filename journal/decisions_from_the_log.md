# Each decision names the state that it rests on

## The problem

An office signs a certificate or a change from its own copy of the log, and the log then orders it. The log checked only what was known to
conflict: a name with another key, a used-up token, a lower version. Five reports showed decisions that passed those checks and were still wrong,
because the copy was stale, or because a command that changed nothing left no entry that a late one could conflict with.

## Certificates

`ClaimName::name_digest` is a digest of all certificates of the name, as the signer saw them. The log refuses a new certificate if it differs,
and the office decides again from the log that it now has. A key that has enrolled with a token gets that certificate or a refusal.

| Option | Verdict |
|---|---|
| A read barrier before each signature | Two entries for each join, and two offices that answer one request still both sign |
| Refuse a second certificate for one key and token | Ends the reported cases. It leaves a takeover of a name whose renewal the signer has missed |
| The digest of the name | Chosen. No further entry unless there is a conflict |
| Also the token's count of uses | Every join of a rollout would conflict with every other. The log counts the uses itself |

## Groups and the policy

A command that finds nothing to change commits `ConfirmSetting`. That entry is refused if the setting has changed, and records its index. Each change names the
index from which it was decided, and is refused if a confirmation of its setting lies after it. So once a command has succeeded, none that was decided earlier takes effect.
An office decides only [while the command's client is connected](bug_abandoned_command_undid_later_one.md).

| Option | Verdict |
|---|---|
| Always sign a new version | The smallest code. A nightly script that repeats `group add` for 500 members would use up the 16,384 changes in 33 days, after which nobody can be removed |
| A deadline in each batch | The coordinator's clock is not the submitter's, and the undo can still fall within the deadline |
| The command's first read barrier as the fence | No further entry, but each new command would refuse the one in progress, so steady traffic could starve all |
| One fence for all settings | A repeated command would fail unrelated ones that run beside it |
| A fence for each setting | Chosen. The log keeps the latest 1,024, and the oldest stands for those before it |

A repetition at another office does sign again, [once for a group](bug_repetitions_used_up_group_changes.md), so that what it confirmed does not depend on the first.

**Cost.** A command that changes nothing takes two entries instead of one. An entry of 0.3.0 has neither new field, and is applied as before.

## Checks

The log's campaign now changes groups with an access probe after each, kills a third of those commands and of `policy apply` within 1 s, and fills the offices' disks. Each run had 14 rounds.

| Build | Offices | Confirmed group changes | Probes | Confirmed policies | Violations |
|---|---|---|---|---|---|
| With confirmations, but deciding after the client has gone | 3 | 70 | 554 | 72 | 7 of `removed_access` |
| Final | 3 | 81 | 619 | 70 | 0 |
| Final | 5 | 105 | 808 | 174 | 0 |

It does not yet retire, revoke or add offices, repeat a join with one key, or offer services through the policy.
