# A slow download from a BBR server holds over 1.5 MB of kernel memory (open)

**Found by** a review of changed test limits. The [fix for truncated replies](bug_reply_truncated_by_server_close.md)
caused it, and raised the test's limit to 2.5 MB.

**Cause.** With BBR, Linux makes a send buffer three congestion windows large, and that window grows with the
bursts that the daemon's socket admits. The same bursts are what saves a reply from a server's reset.

**Tried**, on Linux 7.3 with loopback sockets. *Held* is the most data in both sockets, with BBR. *Admitted* is what
arrives of a reply, written in one call or in 300-byte calls, if the server closes at once with input unread.

| Segment size, `SO_RCVBUF`, window clamp | Held | Admitted |
|---|---|---|
| Linux's defaults, as for a direct client | 4.7-7.9 MB | 128 KB, 82 KB |
| 15,600, 32 KiB (release 0.2.0) | At most 1.09 MB | 46 KB |
| 15,600, 96 KiB (kept) | Median 1.48 MB, at most 1.85 | 192 KB, 161 KB |
| 1,400 to 32,000, 72 to 96 KiB | At most 1.63 to 2.39 MB | |
| 15,600, 96 KiB, then 32 KiB after the first read | Median 1.44 MB, at most 1.53 | 192 KB |
| 7,550, 120 KiB, 63 KiB | Over 1.5 MB in 60 of 19,405 runs | 180 KB, 81 KB |
| 7,550, 128 KiB, 16 KiB | Over 1.5 MB in 0 of 18,470 runs | 143 KB, 76-81 KB |

Linux overrides a clamp once data arrives, but one below 64 KiB turns window scaling off. The only settings that
always met the limit lose replies that direct TCP delivers, which is worse than 0.35 MB of memory.

A second search covered 81 combinations of the three settings, with BBR and CUBIC servers and writes of 300 bytes, 4 KB
and a whole reply. None both held under 1.5 MB and admitted what direct TCP does. The nearest were 7,550, 128 KiB and
48 KiB (1.47 MB, but 81 KB for 82), and 15,600, 104 KiB and 40 KiB (1.51 MB). Both need window scaling off.

**Tests.** `SlowDownloadLeavesLittleDataInTheSendBufferOfATarget` has its limit of 1.5 MB again, with Reno instead of
the host's algorithm. `SlowDownloadLeavesLittleDataInTheSendBufferOfABbrTarget` is the expected failure. It applies the
same limit to up to 1,000 connections, and fails if none exceeds it or one reaches 2 MB. On a host with BBR, the single test of 0.2.0
cannot pass while this bug is open.
