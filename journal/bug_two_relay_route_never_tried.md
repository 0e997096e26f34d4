# A working route through two relays was never tried

**Found by** the independent, model-run test of the core.

**Symptom.** The only relay that reached both endpoints lost its path to the server. Two routes with two relays worked, but
the open stream timed out and every new one got `unreachable`.

**Cause.** A route with two relays was a candidate only if it beat every shorter one, including those that had failed.

**Fix.** From the second race on, up to 16 fallback routes are candidates, whatever their round trip. Each leads through a
neighbour that answers to a relay that this node may be unable to reach; any other second relay is a route by itself.
Three disjoint ones join each race, in the room that the shorter routes leave, so they delay none of those.
On real daemons, the slowest request of that case now takes 1.03 s.

**Cost.** Up to three more circuits in each repeated race. Where many pairs of relays qualify, the 16 can miss the only one that works.

**Tests.** Five of the six cases of `TwoRelayFailoverTest` failed without the fix, and so did `TwoRelayRouteTest`.
