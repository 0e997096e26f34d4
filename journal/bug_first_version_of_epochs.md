# Nine bugs in the first version of epochs

**Found by** an independent, model-run test of [epochs](mirror_epochs.md), before the release. All but the sixth were regressions.

| Symptom | Cause | Fix |
|---|---|---|
| With no restore, a restart of the publisher left a mirror failed | It had fetched ahead of a scan, and recorded a time just after the end of the epoch | An epoch that ends with its original file includes that time |
| After a restore, an edit of the copy blocked all updates | The source was compared with the disk | Each update stores a table of its entries |
| A new build with a hard link was refused | The first scan knew no new directory | It uses birth times |
| A removed share rolled a mirror back to an offer that it had refused | The proof of a move covered only a mirror that was off | The publication must follow the last contact with the origin |
| A reinstallation with `cp -r` rolled mirrors back | The rule for a first publication had been dropped, and its unit test changed to fit | Both are back |
| 65 uploads, or `chown -R`, published a lost file beside them. Any upload undid a lost `chmod` | Many changes counted as their directory, a `ctime` as a write, and a mode as nothing | A change has a scope; a write is another inode, mode or modification time; modes are compared |
| A daemon could not exit beside a frozen share | Its probe thread waited without interruption | A child process without descriptors makes the calls |
| A clock that had been ahead before the backup rolled a mirror back | The restored publication had a time after the copy's | A publication whose discovery the copy follows is old, whatever its times |
| So did a clock that was ahead after the restore | A scan time in the future skipped the rule | It does so only if it is the copy's |

`RestoreCampaign` then found an older bug, on seed 602. An office had fetched a build before its origin scanned it, and passed it on with the previous scan time. Another office had the previous build from a scan in between,
and took a home back. Such a state is now marked, and outranks every scan before its last modification. A rollback with old times that is fetched in this way still does not: known issue T10, found by reading.

**Tests.** `test_mirror_lost_states.py`, `test_late_upload_before_the_origin_leaves_is_no_rollback`, `test_share_that_blocks_only_writes_is_named`, `PublicationOrderTest` and `ChangeDetectorTest`.
