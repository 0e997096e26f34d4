# Changing groups without touching the member

A member's groups were in its certificate, so a change meant revoking the machine and enrolling it again.

## The design

`vantage group add` and `remove` sign a *group change*: a member, a group, a version, and whether it is in. It overrides the certificate for that one group.

- **The log orders.** `ChangeGroup` is a compare-and-swap on the version, so of two concurrent commands one wins and the other is told. The signer reads the version after a barrier.
- **The revocation set distributes.** Every office publishes each committed change into that set, so a signer that fails at the commit loses nothing. The set is already flooded, stored by every node,
  compared by digest, and required for readiness and the lease. A removal therefore survives an old disk exactly as a revocation does, with no rule of its own.
- **One place enforces.** `StreamTable` gives listeners a certificate with the current groups, so the gateway, shares and library programs are unchanged.
  The daemon knows the allow lists of its own services, and ends only the streams that they now deny. It does not know what a share or a program concluded from the groups, so it resets those streams.

## Options

| Option | Verdict |
|---|---|
| Renew the certificate with other groups | The member must be running and cooperate, and its old certificate must be revoked without ending its sessions |
| Replicate the log to the homes | 1.5 MB for each of 6,000 homes, and a second condition for readiness and the lease |
| One signed table of all groups | Each change would send the whole table to every home |
| Flood without the log | Two signers could give opposite changes one version, and both report success |
| Ask an office for each stream | Adds a round trip, and streams would depend on an office |
| Keep only the latest change of a member and group | An addition by a stolen office would erase the removal before it for good |

## A revoked signer

The set drops what a revoked intermediate signed, because a thief may have signed it. For a removal that would restore access, also when an office is merely closed. So removals stay, and additions end.
Two consequences follow:

- The thief can go on signing removals. Only an office or a node's own disk can introduce one whose signer is revoked, so the thief needs an unrevoked office too.
- Closing an office would end legitimate additions. Other signers therefore sign a *retired* office's additions again, as they renew its homes. The compare-and-swap keeps that from undoing a concurrent removal.

A removal that a thief signed with the highest version cannot be undone, except by enrolling that member again.

## Result

In one simulation of 6,000 homes and 40 offices at eight sites each (80 ms, 3% loss), a change that was given only to the log had reached every node 0.2 s later
(`DirectoryTest.DISABLED_CommittedGroupChangeReachesSixThousandHomes...`, 8 minutes). The mesh was otherwise idle.
On real daemons, a running `get` resumed after the loss of an unrelated group, and failed with `denied` after the loss of its own.

## For central policy

We planned to put the policy's version and hash in the same set. [It got its own replica instead](policy.md).

## Limits

- The set only grows, and holds 16,384 changes. Compaction needs a signed statement that earlier ones are superseded.
- A removal needs a quorum. `ca revoke` does not, and is the remedy during an outage.
- The CA directory has no copy, so the only office recovers removals after a restore only from members that connect.
