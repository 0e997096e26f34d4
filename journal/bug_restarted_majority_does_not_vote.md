# Open: a majority that has restarted does not vote

**Found by** the independent, model-run review of the quorum rule. 0.2.0 recovered from both cases by itself, and gave
a use twice or admitted a revoked office in their twins below.

**Of three offices, C is down and B restarts.** A and B are a majority, but nobody can join until C returns or B gets
`force-ready`. In the twin, B and C confirmed a join while A was cut off, C failed, and B was rolled back to a snapshot.
A and B have the same disks and receive the same packets in both, so any rule that lets B vote in the first gives the
use twice in the second. `OfficeWithAnOldDiskDoesNotVoteAfterMeetingOneThatMissedAJoin` is that twin.

**Of two offices, A loses its disk and B restarts.** Both wait for `force-ready` at B. In the twin, B was revoked while
it was down, which only A had stored. If B made A ready, A would admit B after `ca revoke` had exited with 0
(`RestartedOfficeThatMayBeRevokedDoesNotVouchForALostDisk`).

| Option | Why not |
|---|---|
| Count the office's own disk if it is no copy | Built: the majority enrols, and the twin grants a token's only use a second time |
| Check the disk against a digest in memory that outlasts the process | Not built. It covers no reboot, and a snapshot of a running virtual machine restores both |
| Confirm a join at every office | No join with one office down, which is worse |
| A handover at a graceful stop | Covers no crash, and a rollback to that stop still needs a third witness |

**Tests.** `MajorityEnrolsAfterOneOfItsOfficesHasRestarted` and `MeshRecoversIfOneLosesItsDiskWhileTheOtherRestarts` are
expected to fail. `RandomEnrolmentTest` generates the second case, and applies the manual's repair.
