# After a `get`, lookups to one of its sources left their best route

- **Finder:** an independent, model-run test of the change that [keeps a swarm's sessions on direct paths](routes_to_peers.md).
- **Symptom:** A home had 40 ms to an office through the origin, and 160 ms directly. Once that office had served pieces, lookups on new
  connections took 162 ms instead of 43, for as long as one came every 2 s.
- **Cause:** A session counted as replaceable whenever it had no stream to another service at that moment. Between two lookups, it
  therefore avoided relays and dropped its standby.
- **Fix:** The multiplexer records, as each stream is attached, whether applications have used more than one service. Such a session
  is an ordinary one for the rest of its life. The overlay's internal calls do not count.
- **Rejected:** Clearing the state when routing sees another stream. Routing looks every 400 ms, and would miss most lookups of 40 ms.
- **Cost:** A reader leaves a source whose shared session crosses the origin, as it already did beside a persistent connection.
- **Later:** [The first request](bug_first_request_took_the_route_of_pieces.md) on such a session still took its route.
- **Test:** `RequestsToASourceTest.TakeTheBestRouteAfterTheDownload`.
