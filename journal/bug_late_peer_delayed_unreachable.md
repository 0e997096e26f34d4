# A new stream to a late peer failed after 10 s

Found by the independent, model-run test of histories, after the simulated campaign. With large packets
dropped, `unreachable` did not come within 3 s.

**Cause.** Such streams skipped the test with a large packet.

**Fix.** They skip it only while the peer refuses streams, so a late peer gets padded pings. Its cost was not
measured.

**Test.** `WideFaultsTest`.
