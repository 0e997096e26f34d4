# A refused or delayed put overwrote a later get into its share

**Found by** reading the code, in the independent, model-run review of the second transfer fixes.

**Symptom.** A put was refused at its member's limit. A get on the server then wrote the same path of the share and
exited with 0. The put's retry replaced the file. A waiting put did the same to a get that had not seen its ticket, as in
the instant when the daemon stops or starts. That instant was reproduced by deleting the ticket file.

**Cause.** Only the put's ticket protected the get, and a put has none before it arrives or while no daemon runs.

**Fix.** With its destination locked, a get reports its path and start time to its daemon, and writes only after the
answer. The daemon supersedes every earlier, overlapping put, in the queue or arriving later. A put tests this again
once it holds the same lock, so no timing lets it follow that get.

Comparing the destination's change times with the put's start was rejected on paper. An earlier transfer, for which the
put must wait, also writes after that start. Change times follow a wall clock, on NFS another machine's.

The independent, model-run review found that a frozen state disk then blocked every get of a node with a share. Only
paths that may overlap a writable share are now recorded. A share that has just stalled delays gets by up to 3 s.

**Cost.** One local call per get. A get into a writable share waits for a stalled state disk. The put fails even if the
get then fails too, or writes other files of its tree. A get of 0.2.0, or one through another daemon, leaves no record.

**Test.** `test_refused_put_does_not_undo_a_later_download`, `test_delayed_first_attempt_does_not_undo_a_later_download`,
`test_waiting_put_does_not_undo_a_download_that_missed_its_ticket`,
`test_frozen_state_disk_blocks_no_download_outside_the_shares`.
