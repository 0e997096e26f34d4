# Which documented limits hold for any design

**Problem.** The manual lists limits beside its promises. A limit is no bug only if no implementation can avoid it, or if it follows from the threat model or a stated timeout.
This page sorts each of them. Most proofs name two runs in which a node sees the same inputs but should act differently.
Two independent, model-run tests read the first version. They rejected the proofs for `nc`, a slow clock, a cloned identity and clock rates, which are now in the last table, and narrowed three others.

## No implementation can avoid these

| Limit | Proof | Default behaviour |
|---|---|---|
| A stream can be lost after its `close` has succeeded | `close` returns without a reply, so that a process can exit. The receiver can fail just after that, with the same inputs to the sender until then. Sending again could deliver twice | `wait_committed` is the confirmation. The daemon delivers after the exit, and logs each loss as `not_delivered` or `outcome_unknown` |
| A server's crash ends a response cleanly if that has neither a length nor chunks | The server's kernel sends the same segments for a crash and for a close | [The proxy always lets a server use chunks](bug_proxy_truncation_read_as_complete.md) |
| A large reply is cut if its server closes with request bytes unread | The server's kernel discards what it has not sent. Only a receiver with unbounded memory always takes all of it in time. The size of 160 KB is a choice | The daemon takes more than a direct client does, and passes the reset on |
| A memory snapshot that is resumed twice can take early data twice | Both copies have the same state and get the same packet. One may be the only copy, and must then deliver without a round trip | A restored disk alone is safe, since setup keys are only in memory |
| A cut-off office, and the homes that rely on it, admit a revoked member for a time, and later refuse everyone | [It gets the same packets as if the other offices were down](membership_readiness.md#what-no-design-can-do). Refusing at once makes every reboot of one of two offices an outage; never refusing makes the access unbounded | An alarm after 45 s, refusal after `max_isolation_s`. `ca revoke` exits with 1 and names the office |
| Homes refuse each other soon after losing all offices | Otherwise a home that a revocation cannot reach would admit that member beyond the promised 10 s | The home's lease |
| A node refuses streams after a restart without witnesses | Its disk may be a snapshot from before a revocation, which has the same bytes as a current one | `force-ready` |
| A rollback of the only office, or of half of the voters, revives revoked members, names and token uses | [All of the evidence is rolled back too](membership_readiness.md#what-no-design-can-do). A quorum that excludes more such sets tolerates fewer failures | File backups are detected, and members' knowledge is merged |
| A token without `--name` can take a name that was issued offline | No office has had any message about that name, as in a run without it | `ca issue` reserves the name if it runs on a member, and otherwise prints the `ca publish` command |
| A removal from a group is confirmed only by a quorum | A change that a minority has confirmed can be unknown to the rest after a partition or a lost disk | The command fails |
| A `put` can replace one that started less than a message's delay after it | [The server cannot place a start more exactly](command_age.md#what-remains). With 100 ms one way, the earlier won at leads of 20 and 50 ms, and never from 100 ms | The share retains what is displaced; `--if-version` excludes it |
| A request waits behind a download on its own HTTP/2, ssh or SMB connection | The connection is one byte stream, which P1 delivers in order. Its framing is encrypted or belongs to the application | Other connections pass both |
| One rollback gives a name twice if the other holders of its entry are revoked | [The remaining offices hold what they would hold after a reboot](office_removal.md#no-protocol-avoids-it), from which they must recover | A running voter is removed before its revocation |
| Early data has no forward secrecy until the setup key retires | The receiver decrypts it before sending anything, so with a key that it already holds | That key is only in memory, for at most 18 hours. Keys that are punctured for each use would narrow this, and are not built |
| A flood denies service | It can fill the link before any packet reaches the daemon | A budget for handshakes |

## These follow from a stated timeout

A node without a route cannot tell an outage that will end from one that will not, so any timeout fails some streams that could have resumed, and delays the error of others.
A stream that waits for data fails after 10 s, and an idle one after 11 minutes. A reply that takes over 60 s counts as idle, since its applications make the same calls as those of an idle connection. Counting a paused download as idle is a choice: its reader waits for nothing.
`stall_timeout_s` sets both.

## These follow from the threat model

They are choices, and [the threat model](../docs/internals/guarantees.md#threat-model) states each. Another design could avoid them.

| Limit | Why it was chosen |
|---|---|
| Any office can claim any host name | Offices are trusted with services. TLS and ssh still check the server, and `resolver.domains` bounds the names |
| A signing office passes any `allow` rule, and its policy adds listeners on loopback | Enrolling while the root key is offline means signing certificates. Only the first office signs by default |
| A local user of a forward or the proxy acts as the node | Members are machines. Both listen on loopback unless `allow_remote` is set |
| Records are readable on the path and by revoked members, and a relay can misreport its links | Only stream data is promised to be secret, and no time limit holds against a member that sets out to deny service |

## These have no proof

| Limit | State |
|---|---|
| A delayed `put --delete` replaces a symlink through which a later `put` has written | The two commands overlap, and the result is that of their commits' order. The earlier one replaces only the symlink, which had not changed, and the later one's file stays in the target. A design that recorded each traversal could report a conflict |
| A refused `nc` has consumed its piped input, and exits with an error | A request leaves with the setup, so it is read before the answer. Linux's `tee(2)` could read a pipe without consuming it, but no terminal or socket |
| A slow clock accepts an expired certificate | A node could take the time from the offices. One with a fast clock could then expire everyone. Revocations do not depend on the clock |
| Early data is at most once only if no identity runs twice, and clock rates agree within 0.1% | Assumptions, which [the guarantees](../docs/internals/guarantees.md#p3-early-data-at-most-once) state. Without the second, more streams would end with `outcome_unknown` |
| A mesh stores 16,384 changes of groups | A stated limit with a clear error. [Compaction](groups.md) is not built |
| `ca revoke` refuses to revoke the node on which it runs | It exits with 2, changes nothing and names the remedy |
| Windows ran only under Wine, and can lose data that precedes a reset | Untested, not impossible. [The manual](../docs/windows.md#not-tested) lists it |
