# A new mirror wrote beneath the unmounted disk of a share

**Found by** an independent, model-run test, in its review of an earlier fix.

**Symptom.** It downloaded to the system disk, while its daemon refused the share with `is not mounted`. Reading the
code found that a new share served the bare mount point too.

**Cause.** An unfilled mirror read only the records of mirrors, and a share only its own.

**Fix.** An unfilled mirror obeys every record, and a share those of the configured shares and mirrors.

**Cost.** Retiring a disk takes the deletion of each record that names it. The error names the next one.

**Tests.** `test_new_mirror_writes_nothing_beneath_the_unmounted_disk_of_a_share` and
`test_new_share_obeys_the_mount_record_of_another` fail without the fix.
