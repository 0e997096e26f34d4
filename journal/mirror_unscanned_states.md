# The position of a state that a mirror fetches before its scan

## Problem

A mirror that names its source takes whatever that has when its `get` arrives, which can be later than the announced version. [Three versions](bug_unrecorded_scan_times.md) dated such a state afterwards:
by the announced scan time plus 1 ns, then also by its modification times, then also by the fetching node's clock for 5 min. Each had a case in which an `any:` home went back (T10), and the added nanosecond caused two regressions.

## Rule

**No mirror gets a state without a position, and no state has a position before it is durable.**

The request names the announced version. For any other, the server reserves a scan time between the two walks of its snapshot, checks that the path still leads there, [syncs the source](bug_power_loss_undid_a_publication.md), stores the clock and sends the time in the header.
A forwarding office sends the time of its record, if its copy [agrees with that](bug_copy_restored_in_place.md). The mirror records the position before it continues.

Nobody lags behind such a mirror for long, because the stored time renews every unchanged path of the share, and a changed path gets a later scan.
That removed the fetch time, its expiry, the comparison of two clocks, and the extra nanosecond of records and epochs.

| Option | Verdict, on paper except for the last |
|---|---|
| Fetch only the announced version, as `any:` does | A source with a busy log never has it, so its mirrors starve |
| Send the share's latest scan time, and add 1 ns | Two unscanned states tie. A slow snapshot of the old `latest` would outrank the new one for good |
| Ask the watch service for a time before or after the `get` | Only a bound, which is too early or too late for some other offer |
| Send the header at once, and confirm the position before the commit | A download from peers has reset its stream by then |
| **A reserved time in the header** | Chosen |

The scanner had the same inexactness: it dated a state by the start of the scan, even if files changed before they were hashed. It now takes the time between the walks in that case. That was found by reading, and has no test.

## What failed

The first version made the reader wait for the sync, and only then read the chunks. A file that is rewritten more often than a sync takes had then always changed. With 1 s of delay in each sync, no update succeeded in 60 s.
The server now reads the 64 newest files, up to 1 MiB, before it syncs. That helped neither `any:` mirrors nor larger files, so [the sync became shorter](bug_power_loss_undid_a_publication.md#the-first-version) too.
A larger file that is rewritten in place during each `fsync` still fails the update; appending does not.

## Cost

Each unannounced snapshot costs its origin a sync of its changes and a synced file, and the mirrors of the share's other paths one message and one write of their record. While a source keeps changing, each of its named mirrors causes that at most every 5 s, where scans alone did every 30 s.
Later readers of the same path and patterns wait for that sync. Nothing changes for a mirror that gets the announced version.

**Tests.** `test_mirror_unrecorded_states.py`: `test_unscanned_upload_with_old_times_is_not_rolled_back[32]` showed T10. `PublicationOrderTest`.
