# Central policy and remote support

## The problem

A model-run trial of 0.2.1 as a studio's administrator counted the machines that ordinary tasks touch. A new forward or a relay cap meant editing every home. A bad connection could be found only by
reading each office's 64 busiest links, and a support request needed the artist to collect files by hand.

## The policy

- **The log orders.** `ChangePolicy` is a compare-and-swap on the version. The registry has one slot for it, so the log needs no compaction: after eight documents of 60 KB its file is under 130 KB.
- **The status message announces.** It carries the version and a fingerprint, and a node that sees a greater pair fetches the document from that neighbour. Status messages already follow each new link and repeat after
  a change. That one rule therefore serves homes that were off, homes that reach only other homes, and an office with an old disk.
- **The daemon merges.** `ApplyPolicy` is a pure function of the owner's `Config`, the rules and the member's groups. Its result goes through the code of a reload.

| Option | Verdict |
|---|---|
| The version and hash in the revocation set, as [planned](groups.md) | That set only grows, each change resets the leases' confirmations, and readiness would wait for something that gives nobody access |
| Flood the document | It does not fit a datagram, and each home would get it from every neighbour |
| Homes fetch from any neighbour that announces it first | Uses the owners' uplinks. A home does so only while it has no link to an office |
| The core saves the policy | It cannot know which document the daemon can parse. The daemon saves the latest valid one, so a key of a later release does not cost a home its forwards at a restart |
| Offices evaluate the rules, and send each home its part | Smaller, but a home could not verify it, and a change of groups would need a second path |
| The stricter of the owner's and the policy's limit | "Stricter" has no meaning for a timeout or a proxy's address. One rule is easier to state: a key in the owner's file wins. Defaults that protect the owner can only be lowered |
| A default `mirror_directory` inside `state_dir` | The artist could not read it, and the owner would not have agreed to the disk space |
| `[rule.resolver]` | An office could then redirect any name on a home's machine, and root would write it to `/etc/hosts` |
| A policy stays when its signer is revoked | A thief's forwards and mirrors would outlast the revocation. It is suspended instead, and a retired signer's policy is adopted first, as its additions to groups are |
| Fall back to the previous policy after that revocation | An older document would replace a newer one, and every node would need the history |

Two hazards were not obvious:

- A thief could sign the highest version, and so block every later policy. An intermediate's versions are bounded by its `issued_at`, which the root signs. That needs no clock, so the log stays deterministic.
- A forward on loopback can still lend a home's identity. If it takes the port of one of the owner's services while that server is down, the service's users reach the forward. Such a rule does not apply.

With 6,000 simulated homes, the last connected one had the policy 1.3 s after the command, in each of two runs; [the manual](../docs/internals/policy.md#measurements) has the rest. The mesh carried no bulk, and
we did not measure one office that serves all 6,000: a policy of 16 KB is then 98 MB, or 4 s at 200 Mbit/s, and one of 64 KiB would exceed 10 s.

## A new service in one command

A service with its forwards still took a reload at the office and then a `policy apply`, on two machines unless that office signs.

| Option | Verdict |
|---|---|
| A command that appends to the office's file, reloads and then edits the policy | Works only at a signing office, can fail halfway, and makes a program edit a file that people maintain |
| A `forward` key in the office's `[[service]]`, spread in its record | Any office could then open listeners at every home, outside the signed and versioned policy |
| `[[rule.service]]` | `members = ["*"]` or a change of groups would decide who serves. It stays an unknown key |
| **A top-level `[[service]]` with `offices`** | One version holds the service and its forwards, for any number of offices, and applying the earlier file undoes both |

A signing office could already pass any `allow` list, but it could not reach a host that no office offers. So an office takes such a service only within its own `service_networks`, which is set once, when it
is installed. A target must be an IP address, because a name could resolve elsewhere after the check. A target at the office's own forward or proxy would lend that office's identity, and does not apply.
A withdrawn service resets its streams, unlike one of the owner, because the withdrawal may be the revocation of a thief.

## Health

| Option | Cost with 6,000 homes, estimated | Verdict |
|---|---|---|
| Ask every home for each listing | 6,000 sessions from one office, and a timeout for each home that is off | Too slow |
| Put the figures in the signed record | Each change is verified by 40 offices | Too costly |
| **One datagram to the home's office every 20 s** | About 100 bytes each: 0.12% of 200 Mbit/s even with one office | A listing is one call for each office |

A home without a link to an office sends its report on a stream. At first it drew another office each time, and in the run with 6,000 homes one of 300 such homes had no current report. It now stays with an
office until a call fails, and the second run had every report. A later run lacked 27 of the 300, and at least 2 of 30 with 600 homes, where a trace showed why. The test blocks whole groups of homes of one site.
Such a home's races go to its blocked neighbours, whose reports still list all 40 offices, and to those offices themselves. A call ends after 2.8 s, before it reaches a neighbour that works, and the next call, 20 s later and to another office, began
the search again. While it has a lease, a home now retries the same office at once, which continues the search. Runs with 600 and 900 homes then had every report, and that with 6,000 lacked one, which we did not trace. An application's stream meets the same early `unreachable`, and routing would have to distrust those reports to avoid it.

Reports are not signed, because the link authenticates the home and offices are trusted.

## Remote support

The requester shows its intermediate certificate, which names it, and the session authenticates that name. The record's feature bit would not do, because any office can set it.
A bundle is built from the daemon's memory, and reads no file. The settings come from the parsed document, since a comment may hold a token. The requesting daemon masks every string of a response once, so no command can forget it.

`vantage services` asks each node that offers something. Putting allow lists in the records would show them to every member, and records must fit a datagram.

## Limits

- A home that got a higher version from a thief, which no office had before the revocation, keeps it suspended and reports that. Deleting its `policy.state` repairs it.
- Changes of groups are still not compacted. They are bounded at 16,384, and a policy adds none.
