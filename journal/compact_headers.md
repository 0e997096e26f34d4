# Shorter headers for bulk packets

## Problem

A bulk packet of protocol 2 had 49 bytes of overhead besides IP and UDP: link header 13, link tag 8, circuit header 10, end-to-end tag 12 and
stream frame 6. Each byte costs about 0.0008 of the goodput ratio. Full-scale `degraded` reached 0.858 against a target of 0.87, with its office
uplinks 98% busy, so better placement could not close the gap. Several smaller scenarios sat within 0.005 of their 0.85.

## Options

| Change | Bytes | Decision |
|---|---|---|
| Link ID: its low 16 bits; the tag picks among the links that share them | 2 | Taken. An office with 6,000 links computes 1.05 tags per packet, by calculation |
| No link ID; find the link by its source address | 4 | No. After a NAT rebinding an upload would lose a round trip of data, and one address can have several links |
| Link sequence number of 15 bits | 1 | Taken. After 16,384 consecutive losses compact packets fail their tag, until the probe that the missing reports cause arrives with a full number |
| Link tag of 4 bytes | 4 | Taken, for paced data without a report only. See below |
| No link tag on a direct circuit: mask the end-to-end tag with it | 8 | No. The link could then not authenticate a packet of a closed circuit, and would have to wait for the decryption before it updates its state |
| End-to-end tag of 8 bytes | 4 | No. It alone protects the payload, and GCM degrades quickly with short tags |
| Circuit flags inside a 21-bit packet number | 1 | Taken. A million packets, or 1.4 GB, may be in flight |
| No weight or queueing delay on a direct circuit | 2 | Taken. Only relays read or write them |
| A one-byte label per link in place of the circuit ID, as in MPLS or ROHC | 3 | No. Both ends need acknowledged state, and its loss becomes a new way to stall |
| A 16-bit timestamp | 1 | No. It wraps in 262 ms, less than the jump in delay after a rate drop, which is when it matters |
| No load byte while it is zero | 1 | No. Packets of varying size end a GSO batch |

Only the chosen ones were built. They need no state and no negotiation: the flags of a packet determine its form.

**The short tag.** It never protected the payload, whose ciphertext it already skipped. A forged compact packet cannot carry a control message or a
report. It can add one false delay sample, point the link at another address until the next real packet, or advance the replay window so that the link
is opened again. That takes 2^32 packets of at least 42 bytes, a flood that does more harm by itself.

## Results

Simulated, mean goodput ratio of seeds 9101-9104, before the change in the last paragraph:

| Scenario | 49 bytes | 39 or 41 bytes |
|---|---|---|
| `bufferbloat` | 0.898 | 0.904 |
| `head_of_line` | 0.878 | 0.885 |
| `long_haul` | 0.897 | 0.898 |
| `detour` | 0.877 | 0.888 |
| `slow_link` | 0.896 | 0.902 |
| `large_replies` | 0.914 | 0.921 |
| `shaper` | 0.867 | 0.880 |
| `region_degrades` | 0.872 | 0.883 |

The calculated gain is 0.006; four seeds do not resolve the differences between rows. The parts were not measured separately: each gains in proportion to its bytes.
The headline moved by under 0.04, except that one label of one `head_of_line` seed had a p99 of 2.03 against 1.03.

## Wrong guesses

- The first version left the 7 bytes saved in the link layer unused, because filling them gains only 0.0003. But MTU discovery takes a datagram within 8 bytes
  of the maximum as proof of the maximum. On a path whose MTU falls to 1,496, bulk of 1,493 bytes would have hidden the loss of every full interactive
  packet. Compact packets now fill the datagram. A full one has no room for a report, so it stays compact on every hop.
- Four simulation tests failed after the change. `VANTAGE_PLACEBO` was added to separate chance from regression. One test compared a rate with a constant for the
  link's payload, which had risen by 0.7%. One expected failure had not occurred. The other two fail by chance: the return of the rate after a drop of the downlink
  failed in about a tenth of the placebo runs both before and after, and the overload test in none.
