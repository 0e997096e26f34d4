# A very slow reader loses data that preceded a reset

**Found by.** The independent, model-run test of clients and transfers.

**Symptom.** At 500 bytes a second, a client gets 122,974 of 500,000 bytes.

**Cause.** The daemon sees progress only when the reader's TCP window reopens, and gives up after 60 s.

**Fix.** Open; not attempted.

**Test.** None; the case needs more than 60 s.
