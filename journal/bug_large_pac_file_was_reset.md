# A large PAC file was cut off by a reset

**Found by** an independent, model-run test (connectors-13), with 16,000 host names.

**Cause.** The proxy sent each reply with one call, and took a short write for a failure.

**Fix.** It waits for the socket, within the handshake's 30 s.

**Test.** `test_large_pac_file_arrives_whole`.
