# Small messages that filled a link froze open streams

**Found by** the independent, model-run test of the core. Release 0.2.0 has it too.

**Symptom.** Beside 350-byte datagrams at 6 Mbit/s on a 5 Mbit/s link, an open stream got no reply and no error for the whole flow.

**Cause.** Every datagram of up to 400 bytes had the urgent priority, however many waited. With that fixed, 200 flows still delayed the stream
by up to 17 s, because each had a queue of 256 KB.

**Fix.** A datagram is urgent only while its flow has at most a packet queued. Once a session's backlog of datagrams has lasted 1 s,
old ones beyond 256 KB are dropped; each flow keeps more than that packet.

A first version also counted the bytes of reliable streams. The independent, model-run review showed that 40 busy connections then made a
sparse flow lose 98% of its datagrams. `SparseDatagramsPassBackloggedStreamsAndFlows` covers that.

**Test.** `StreamStarvationTest.DatagramsThatExceedTheLinkDelayAnOpenStreamByUnderASecond`. On real daemons, with 1-200 flows, direct and
relayed, the longest wait was 1.2 s.

**Cost.** A burst of many flows that needs over 1 s to leave loses datagrams. A flow can be reordered as its backlog begins or ends.

## Small replies, and other sessions

250 connections with replies of 380 bytes froze a larger exchange and a pull for 19 s in the same way, because the priorities of one link were
strict. A priority that 48 KB of urgent or interactive packets have overtaken now sends within their turns.
`EgressSchedulerTest.UrgentPacketsThatFillAPortLeaveEachLowerPriorityAShare` shows it. On real daemons, requests took at most 0.3 s, and the pull
paused for 0.5 s.

UDP at twice a relay's rate cap also stopped a pull for 10 s, and then got its circuit demoted and starved. Bulk now keeps 5% of a configured cap
(`RelayTableTest.BulkThatStartsBehindAFullRateCapIsNotStarved`), and an office demotes a backlog only beside other bulk. The pause is 0.2 s.

**Cost.** Small messages that fill a link can lose half of it to larger ones.

## Hundreds of flows

At 7 Mbit/s into 5, the review measured waits of up to 2 s for a 20 KB upload, and once 3.04 s. Within each priority, a stream waited for a turn
of every flow. While a session has over 48 KB of unsent datagrams, its flows together now take turns with its other streams, by bytes.
`DatagramOverloadTest` shows it with 900 flows. It runs whole nodes, because only `EgressScheduler` bounds the urgent priority's share.

**Cost.** A burst of datagrams can lose half of the link to backlogged requests.
