# A long-delayed put replaced an edit from just after its start

**Found by** an independent, model-run test of the changed preconditions.

**Symptom.** A put that was suspended for 300 s replaced an edit made 0.1 s after its start, and exited with 0. 0.3.0 reported a conflict.

**Cause.** The command reported its age 0.1% short, as a margin for clock drift. That hid 43 s after a night.

**Fix.** Ages are exact. The margin applies only to the time between the request and the header, and is at most 20 ms (`command_age.md`).
Without that cap the first case still failed: a stopped daemon had delayed its request, and the suspend preceded its header.

**Cost.** A command with a fast clock that is delayed or hashes for long can conflict with a change from just before its start.

**Test.** `test_edit_just_after_the_start_of_a_put_that_is_suspended_for_a_day_is_a_conflict`, and `CommandAgeTest`.
