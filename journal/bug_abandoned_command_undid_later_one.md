# A command whose client had gone undid a later, confirmed one

**Found by** reading the fix for [a late policy](bug_failed_policy_replaced_its_undo.md), and then by the log's campaign in its first run with group changes. A `group add` was killed while
the disks were full, and a `group remove` at another office succeeded. The first office then decided the addition, and the member had access again. A command that times out at a paused office does the same.

**Cause.** The log refuses a change that was *decided* before a confirmation. An office decided once its read barrier had passed, however long ago the command had ended.

**Fix.** An office decides only while the command's client is connected. A command that ended before another began has then been decided before it, or never is.

**Cost.** An interrupted command takes effect less often.

**Tests.** `test_command_that_timed_out_at_a_paused_office_does_not_undo_a_later_one`, and the campaign's `removed_access` and `late_policy`.
