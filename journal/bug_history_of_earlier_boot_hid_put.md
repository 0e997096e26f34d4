# A hard-link backup from before a reboot revived a superseded put

**Found by** the independent, model-run review of [the detection of restored histories](bug_restored_queue_revived_put.md).

**Symptom.** `state_dir` was backed up with hard links, and the machine rebooted. A put was delayed, a later one exited with 0, and
the backup was restored. The delayed put then overwrote the later one.

**Cause.** The daemon invalidates a linked history by appending a byte, but read only the header of an earlier boot's file.

**Fix.** The whole file is validated before its boot ID counts.

**Cost.** If a power loss truncates the history, puts that started before the next daemon fail.

**Test.** `test_linked_history_of_an_earlier_boot_does_not_hide_a_put`.
