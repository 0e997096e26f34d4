# Membership that fails closed

## Problem

An independent check of 0.1.0 on real daemons got a revoked member back in five ways. Missing, old or
damaged state always counted as "nothing is revoked, no name is taken, no token is spent". The fix must
not stop a mesh that restarts at once, a mesh with one office, or a first office whose seeds do not exist.

## When a node is ready

| Option | Outcome |
|---|---|
| Ready after 2.8 s whatever happened (0.1.0) | Admits a revoked member whenever the other office is paused |
| Only a ready office counts | Not built: a mesh that restarts at once would never start |
| A majority of offices | Not built: two old disks of three still pass it, and one dead office of two blocks the other for good |
| Any office counts, for every node | Not built: an office with an old disk would make homes ready, which would then make it ready |
| **An intact office counts for offices only, after 2 s; homes need a ready one** | Chosen |

An empty disk and a new one look alike. So `ca issue` writes an office's state files, and their absence
means loss. A flag remembers the loss until the office has caught up. Without it, one revocation that a home
reports would recreate the file, and the next start would trust it.

Seeds may be unreachable for ever, so "my seeds name another office" cannot alone make an office wait. It
stores a digest of the seeds with which it ran alone. What remains undecidable is a disk restored from that time.

**Wrong guess: offices can reach each other.** In `shared_policer` and one routing test, two offices have
paths to a home only. Neither became ready, and all 642 requests failed. A relayed session would fix that
only where the home relays. Instead the home forwards a request, and the other office signs its status
together with the requester's incarnation.

## Tokens and names

| Option | Outcome |
|---|---|
| Save all records instead of 128 | Not built: verifying 6,000 records takes about 1 s at each start (computed from 77 us a signature), and expired records still vanish |
| Replicate the tokens' secrets | Not built: any of 40 offices could then join under any group |
| Any signer honours any token, and excess uses are revoked later | Not built: a partition would give a wrong answer |
| **A signed ledger of public keys and certificates, and a quorum for each join** | Chosen. With two offices, a token still needs the one that created it |

A certificate carries its invitation's ID and a use index. So a quorum round exchanges one or two
certificates rather than all 500 uses, a conflict is two certificates with one index, and a single member's
record tells an office with an old disk how many uses are gone.

Ledger saves run in the background and are polled. A rollout would otherwise make 40 event loops wait for
their disks at each join.

## The credential's time limit

| Option | Outcome |
|---|---|
| An expiry by the signer's clock | Not built: it locks out a machine whose clock is behind |
| An expiry after 3 days, judged by the latest time in an office's record | Built. Fault seed 420 stalled for 7.2 s after a key rotation, and passes with the next option. The likely cause is an office that signed a record with a stepped clock before its peers had that record |
| **Sign the responder's setup key** | Chosen: no clock and no added byte, for one more signature (18 us) per outgoing handshake |

## Hiding records

Authenticating each record query would cost two signature checks and a key exchange, about 200 us, and an
office gets 12,000 queries when the studio starts (computed). A key derived from the root's public key costs
one AES-GCM operation, but ex-members keep it. One refusal message printed that public key, and no longer does.

## Cloned identities

Clones outbid each other's records, so three lost rounds within a minute reveal one. That worked for idle
clones (15 s), but not within 60 s under traffic: the office answers on one link only, so the other clone
never saw the newer record. The office now sends it that record outside the link, and the two tests take 5 and 8 s.

## Results

The randomized campaign on real daemons (`fault_injection.commands`), written independently, found no
violation in 50 rounds over five seeds. The cost, simulated, one run each:

| | Before | After |
|---|---|---|
| 1,200 idle homes: an office sends, kbit/s | 162 | 168 |
| The same: a home sends, kbit/s | 4.5 | 4.9 |
| 300 homes start at once, no bulk: p99 latency ratio; failed requests | 1.016; 0 | 1.016; 0 |
