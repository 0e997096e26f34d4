# Streams timed out while their data arrived

Found by the independent, model-run test of overload. A drop from 200 to 5 Mbit/s failed all open streams.

**Cause.** Only a probe's answer ended a stall, and it waited behind 10 s of data.

**Fix.** The stall's clock stops while earlier packets arrive ahead of any answer. New streams can still get
`unreachable` meanwhile. Its cost was not measured.

The simulated campaign then showed timeouts that came 3 s late, because single packets that the network had delayed by
seconds also stopped the clock. Only packets that arrive in order count now.

**Test.** `StallTimeoutTest`.
