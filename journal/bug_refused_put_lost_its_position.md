# A put that waited for admission overwrote a later one

**Found by** reading the code while ordering waiting puts.

**Symptom.** A member runs 64 transfers, so its next put is refused and retries. A later put to the same path is
confirmed meanwhile, and the first then replaces it. Both exit with 0. Any other refusal, or a delayed first
attempt, had the same effect. The independent, model-run test of connectors showed it with a server's crash before
`ACCEPT`.

**Cause.** Puts were ordered by their arrival in the upload queue, which a refused or delayed put has not reached.

**Fix.** Puts are ordered by their start. The server asks each attempt for its age, and keeps for each path the
start of the latest put that it accepted. An earlier put is queued before the later ones that wait, and fails if one
has begun to write. Two options were rejected on paper. Queueing a put when it is refused misses refusals by the
transport, and later puts that wait for it could hold all 64 transfers. An age in the request misses that request's
own delay.

**Cost.** One more round trip per put. A refused put fails if a later, overlapping one is admitted first, even if
they write different files of one tree. One that began before the server's reboot or its upgrade from 0.2.0, and was
never queued, fails too.
Puts from 0.2.0 report no age, and are [still ordered by arrival](bug_old_put_overwrites_later_put.md).

**Test.** `test_transfer_order.py`, `UploadHistoryTest`.
