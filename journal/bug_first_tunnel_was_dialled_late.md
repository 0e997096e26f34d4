# A home that moved to a network without UDP dialled TCP seconds late

- **Finder:** an independent, model-run test.
- **Symptom:** After an outage of 4.5 to 6.6 s, streams resumed up to 4.1 s after its end, for 13 of 40 homes later than 3 s.
- **Cause:** Only an office to which a tunnel had been ready was dialled twice a second. For any other the backoff doubled up to 8 s, because its ports might be guesses.
- **Fix:** A port in the office's record is evidence as good as an earlier tunnel. Guessed ports keep the doubling backoff.
- **Cost:** During the first 8 s of its silence, an office with `listen_tcp` gets up to 16 dials from each active home, instead of 5.
- **Test:** `TcpFallbackTest.MakesItsFirstTunnelWithinASecondOfAnOutage`.
