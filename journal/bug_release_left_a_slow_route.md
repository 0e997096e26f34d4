# After a release, requests between two homes took the far office that their swarm had used

- **Finder:** an independent, model-run test of the [rule for routes to peers](routes_to_peers.md).
- **Symptom:** Requests took 304 ms instead of 85, even 45 s after the release.
- **Cause:** A session without streams stayed replaceable for its whole life, so the origin was no candidate while it was idle.
- **Fix:** It stays replaceable only while the node has a download, which may reopen its source. When it becomes an ordinary session, it converges as a new one does.
- **Cost:** After a download, each of its sessions may try one more route.
- **Result:** In the first case, 0 of 42 requests were slow, and the slowest of all 71 took 88 ms.
- **Test:** `ReleaseTest.RequestsBetweenReadersTakeTheBestRouteAfterARelease`.
