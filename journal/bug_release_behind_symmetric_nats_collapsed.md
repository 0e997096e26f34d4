# A release to homes behind symmetric NATs collapsed its office

**Found by** an independent, model-run test (main_job-6). Twenty such homes fetched 5 MB from an office with 20 Mbit/s. No `get` had
ended after 120 s, although the office alone needs 50 s. With 8 of 40, the other homes' lookups failed too.

**Cause.** Each reader took six peers even if only a relay reached them, and the nearest relay was the origin. Each of those sessions then
behaved as if a user waited for it: it kept a standby, tried bulk routes, and raced every relay when it stalled, which fed the stall.

**Fix.** [Routes to peers](routes_to_peers.md): a peer has one route, never through the origin or a home, and the number of relayed
sources follows the rate that they deliver. On real daemons the two cases take 50 s and 31 s, and lookups have a p90 of 51 and 57 ms.

**Cost.** Two homes that only the origin or a third home can connect no longer serve each other, also after the origin has failed.

**Test.** `RelayedReleaseTest` (three cases, which all fail without the fix), `ReleaseTest.AnotherOfficeRelaysBetweenSymmetricNats`.
