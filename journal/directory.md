# Replicating the directory

**Problem.** 40 offices must agree on 6,040 records without a master, a home must not pay for the other homes, and a
revocation must reach everyone in 10 s over links that lose 3%.

## Options

| Option | Result |
|---|---|
| A change log per office, which peers follow | Not built. Each of 40 offices would fetch each record 39 times: about 80 MB per office when the studio starts (computed) |
| Send all fingerprints each round | 48 KB per round at 6,040 members (computed). Kept up to 256 items, where it takes one round trip |
| Bucket digests, then the fingerprints of differing buckets | Chosen above 256 items. One more round trip, and traffic follows the difference |
| Reliable push on streams | Not built. An office would open 6,000 sessions to spread one revocation |
| Unreliable push, repaired by digests | Chosen. Only the homes that lost every copy open a session |

Records and revocations are both just fingerprints to the synchronizer. A stale record is sent needlessly now and then, and
the answer to it is the newer one. The same answer tells a node with an old disk to raise its version.

Only a *ready* office counts for readiness. Otherwise two offices restored from old disks would vouch for each other. The
price is that a new mesh takes 2.8 s to become ready. That timer also made an office with an old disk ready;
[fail_closed_membership.md](fail_closed_membership.md) replaced it.

## Neighbour discovery made hubs

Measured with `--footprint`, one office:

| Version | Homes | Links of a home, mean / max |
|---|---|---|
| Nominate each neighbour's nearest members; no bound on inbound links | 600 (4 offices, at 420 s) | 28 / 124 |
| A home with over 48 links asks its neighbours to leave | 180 (after an office restart) | 64 / 143 |
| A home admits 24 subscribers | 180 (after an office restart) | 25 / 40 |
| The same, 15 s after the last start | 900 | 46 / 757 |
| Nominate by ring distance | 900 | 24 / 417 |

The second row was a wrong guess: those that left opened new links, the old ones took 75 s to expire, and so everyone became
crowded. In the fourth, every new home entered through the same office and walked to that office's nearest homes. Homes now
also leave a member that declined them out of their reports. A declined link still lasts 75 s, so the first homes of a mass
start hold many links for that long.

Round trips to non-neighbours are timed with the unauthenticated record query. A link to each of 40 offices would cost
240,000 handshakes at the studio's start.

## Scale

Simulated, with no workload. Homes start over 60 s; the figures cover 135-150 s.

| 40 offices and | 600 homes | 6,000 homes |
|---|---|---|
| Records at a home, mean / max | 153 / 198 | 149 / 206 |
| Links of a home | 21 / 31 | 24 / 43 |
| A home sends, kbit/s | 3.3 / 7.7 | 3.4 / 14 (at most 0.17% of its uplink) |
| Links of an office | 147 / 259 | 1,147 / 2,034 |
| An office sends, kbit/s | 31 / 62 | 250 / 543 |
| An office's busiest second, % of its uplink | 2 / 6 | 20 / 52 |

A home is flat over this range, and an office grows linearly. A run with 60,000 homes was stopped unfinished: the simulator needs
about 0.15 CPU-seconds per node.

**One office with 6,000 neighbours** sent 2.15% of its 200 Mbit/s at 125-140 s. Homes kept nominating, and asked the office for each
nominee's record. They now ask the neighbour that reported it: 0.83% at 190-230 s. The later window accounts for part of the drop.
Homes started over 20 s in both runs.

**That office restarting** under 300 requests per second: all 6,000 links were back 30 s later, and its busiest second used 94% of
the uplink. Of 9,650 requests outside the first 3 s, 72 failed and the p99 was 3.1 s. The limit of 1,000 handshakes per second
explains at least 6 s of recovery. One home then had 1,077 links, probably from sessions that raced through it.

The 72 failures were never isolated: they were gone when the run was repeated after the changes to large-mesh failover. That
scenario was also harder than meant, because `--start-spread` delayed the office by 56 s, so all homes joined at once. It now
delays only homes. [shared_uplink.md](shared_uplink.md#restart) has the restart of an office that holds 6,000 sessions.

## Ten times the size

60,000 homes and 400 offices took 21 minutes on 6 threads and 52 GB; [scale.md](scale.md#ten-times-the-studio) has
the figures. Two things grow that did not show at 40 offices:

- Every home holds every office's record, so 400 of its 507 records are offices'.
- An office pushes a home's record only to its 64 nearest offices. The others wait for anti-entropy, one peer per 4 s and 2,048
  records per round, and 45 s after the last home's start they held 86 to 99% of the records. Forwarding pushes along a spanning tree
  of offices would fix that. It was not built, because a session needs only the record of the side that offers the service.
