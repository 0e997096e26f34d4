# An office without links to the voters reported its old log as complete

**Found by** an independent, model-run test; 0.3.0 has it. `ca invitations` lacked a token after 60 s.

**Cause.** `complete` meant that the log had been confirmed once since the start.

**Fix.** `ca invitations` and `group list` also need links to half of the voters, which meet every majority.

**Cost.** An office that follows the log through fewer links reports a current list as incomplete.

**Test.** `test_office_without_links_to_the_voters_reports_incomplete_lists`.
