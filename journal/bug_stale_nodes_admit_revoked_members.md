# Nodes with old knowledge admitted revoked members

The manual listed these exceptions, and the independent, model-run test of membership showed each on real
daemons. The cause is common: a node could not tell that its revocations were old.

| Case | Fix | Cost | Test |
|---|---|---|---|
| The only office, restored from a backup, forgot revocations, cancellations and uses | Each file holds its own birth time, so a copy is not intact | `force-ready` after a restore or a move; 0.2.0 cannot read the files | `test_only_office_detects_a_restored_backup` |
| Two old disks made each other ready | That, and a [covering set](office_quorum.md) | Two of three offices cannot start alone | `TwoOldDisksOfThreeDoNotMakeEachOtherReady` |
| A restarted, revoked office made a restored one ready | An office that has lost revocations needs two intact ones, or a ready one | `force-ready` in a mesh of two | `RestartedOfficeThatMayBeRevokedDoesNotVouchForALostDisk` |
| A cut-off home admitted the member without a limit | A lease of 10 s from the offices | No new streams between homes while they reach no office | `HomeAcceptsOtherHomesOnlyWhileItHearsFromAnOffice` |
| A node that was not ready sent data to the member | It holds its streams to homes | They wait for readiness | `HomeThatIsNotReadyOpensNoStreamToAnotherHome` |

## What stays open

**A running office that is cut off.** It receives the same packets whether the others are down or have
stored a revocation. It must serve in the first case, so it serves in the second. `ca revoke` exits with
1 and names it. `OfficeThatIsCutOffRefusesARevokedMember` is expected to fail. A cut-off home keeps its
open streams for the same reason: they must outlast an office's failure.

**A home that starts beside such an office.** A prototype let an office report that it was ready only while it had links to a
majority. Three simulated cases show why it was dropped:

| Offices | Fault | With the prototype, the restarted home |
|---|---|---|
| 2 | One is cut off and stores a revocation | Refused the member |
| 2 | One is down | Refused a valid member for the whole 60 s |
| 3 | One is cut off and stores a revocation | Admitted the member |

The home and its office get the same packets in the first two cases, so no rule refuses in one and serves in the other. Streams
must flow with all other offices down. `HomeBesideAnOfficeThatIsCutOffRefusesARevokedMember` is expected to fail.

**A rollback below the file system.** The only office then has the same disk, bit for bit, as after a
restart at the time of the snapshot, and it must restart by itself.
`OnlyOfficeDoesNotTrustASnapshotOfItsDisk` is expected to fail. A memory snapshot that is resumed twice
accepts early data twice for the same reason.

**An intact office that restarts alone still waits.** It cannot rule out such a rollback, and it knows
that another office may have a later revocation.

**Clocks, stolen keys and metadata.** A node has no trusted time but its own, and a stolen key is
indistinguishable from its owner until it is revoked. Hiding records from former members and from
observers needs key rotation and encrypted links, a new protocol version. That was not attempted.
