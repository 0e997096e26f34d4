# Closing and refusing streams

## Problem

A commit may come after both directions have ended, and a sender that waits for one must learn when
none will come. That needs a close signal beyond the FIN. Control packets are duplicated and
acknowledged, and most streams are one request and one response, so each extra signal is expensive.

## Options

| Option | Stream packets for a 200-byte request and a 1,000-byte response |
|---|---|
| Separate accept, FIN and close frames, each sent when it happens (counted, not built) | Up to 7 |
| Forget the stream at the second FIN; a waiter asks the peer (not built) | 3, but a waiter has to poll |
| **Data implies the accept, the FIN carries the close, and nobody tells a peer that has closed** | 3 (`RequestAndResponseTakeThreePackets`) |

Credit, commit, stop and close travel in one state frame whose fields only grow. Duplicates and
reordering then need no handling, and a loss resends the newest version.

Stream IDs are assigned when the first frame leaves. A stream that is reset before then leaves no
gap, so the acceptor's set of used IDs stays one range.

## What went wrong

When a session failed locally, a stream that was complete but not yet accepted was reported to the
opener as refused, while the rule that complete data stays readable still let a later `Accept` read
it. A retry would have delivered the request twice. Found by reading; a stream that fails before its
accept now loses its data.

## Planted faults

| Fault | Caught by |
|---|---|
| A closed ID opens again | The property test and two lifecycle tests |
| A lost state frame is not resent | The property test |
| The FIN reports the close although there is a commit | The property test |
| Data stays readable after a refusal | `StreamThatFailsBeforeItsAcceptYieldsNoData` |
| The close is lost when the peer stops reading before the FIN leaves | Nothing at first; now `CloseIsReportedWhenItsFinIsNeverSent` |
