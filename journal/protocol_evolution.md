# A wire format that can grow

## Problem

In version 1 an unknown frame closed the session, one appended byte invalidated a control message, and
the link header had no free flag. Any addition needed all 6,000 machines to upgrade on one day. The
constraint on the fix: no extra byte in data packets.

## Options

Sizes are computed from the layouts. Only the chosen options were built.

| Place | Option | Cost | Result |
|---|---|---|---|
| Frames | A length on every frame | 1-2 bytes per frame | Rejected |
| | One extension frame per layer: type and blob | 3 bytes, only where used | Chosen |
| Link flags | A second flag byte | 1 byte per packet | Rejected |
| | Two bits of the link ID | Four times the collisions, and a collision blocks a hello | Rejected |
| | Two bits of the timestamp | Delays wrap at 8 s | Rejected |
| | Two bits of the sequence number | Still expands over 2 million packets; at most 65,536 are unreported | Chosen |
| Payload kinds | Kind 7 wraps another kind and extensions | 2 bytes, only where used | Chosen: a plain "ignore unknown kinds" could not add a field to a data packet |
| Control messages | Ignore trailing bytes | None | Rejected: nested structures and list elements could not grow |
| | Protocol Buffers through protozero | About 1 byte per field | Chosen |

A link report has 88 entries. As nested messages they would take 16-20 bytes each, and only about 60
would fit a datagram, so they are one packed field of 11 bytes each (12 before). Such an entry cannot
grow; a parallel list can.

There are no "critical" extensions. A mandatory addition takes an unassigned frame type and is sent only
to peers whose record lists it.

## Testing

A switch in the product that sends random extensions, as GREASE does in TLS, would put test code on the
packet path. `tests/compatibility` instead links the fuzzers' null cipher and rewrites packets in
transit, with nine kinds of addition. An unassigned frame type is its planted fault.

## Side effect

The new message sizes shifted packet timing, and two tests that sat at their limits failed by under 1%.
For `rate_drop`, the slowest request on 12 fresh seeds took 766-882 ms before and 735-867 ms after,
against a limit of 860 ms, so the test's result depended on its seed in both versions.

## Protocol 3

0.2.0 and 0.2.1 shared version 2, and differed in when an opener reports a close. The difference was negotiated
by comparing the record's `software_version` with a text, and a missing record counted as new. That took timed
early closes, withheld acknowledgments, postponed streams and a placeholder service, and still lost closed
messages in two documented ways. Transfers and membership change incompatibly in 0.3.0 anyway, so version 3
refuses both releases and all of that is deleted.

Feature bits in the handshake were considered. They would cost bytes in every packet of a first flight, and the
opener could not use them before the response. The record already has them, and an opener holds the record
before its first packet, so they stay there. No code compares `software_version`.

The removal of the placeholder service was expected to break the retry of current openers after a restart,
which it also prompted. It did not: `awaited_listeners_test.cc` covers a replicated service, an unlisted one and
a restart of all offices with current openers.
