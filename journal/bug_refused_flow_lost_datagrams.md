# A UDP flow lost the datagrams that an office refused

Found by the second independent, model-run test of operations. Among offices with truncated records, a flow lost its first 6-13
datagrams, and a source that sent one query lost it.

**Cause.** A refused stream moved with its bytes, but not with the datagrams that had left.

**Fix.** A stream to `SERVICE.any` keeps the first 64 KB of its datagrams until it is accepted, and a move sends them again. A
refusal proves that none was delivered. That memory is the only cost.

**Test.** `OffersTest.DatagramsMoveWithStreamFromOfficesThatLackService`.
