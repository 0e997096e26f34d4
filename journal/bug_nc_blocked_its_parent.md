# nc and its parent hung if the server closed without reading

**Found by.** The independent, model-run test of clients and connectors.

**Symptom.** A parent that wrote 4 MB before it read the reply was still blocked after 75 s.

**Cause.** After a write error `nc` stopped reading stdin, while its own write to the full stdout waited for
the parent.

**Fix.** Until the download ends, `nc` discards input as a forward does. After 64 MiB it closes stdin, so an
endless writer gets an error. It still exits with 1.

**Test.** `test_parent_that_writes_first_gets_the_reply_of_a_peer_that_stops_reading`.
