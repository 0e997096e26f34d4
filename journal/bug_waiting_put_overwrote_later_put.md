# A waiting put overwrote one that started later

**Found by** the independent, model-run test of transfers.

**Symptom.** Build 2 waited for build 1, and replaced build 3 after that had been confirmed.

**Cause.** Waiting was polling with backoff, and a refused attempt left no state.

**Fix.** The server queues uploads by arrival, and saves the queue while one waits. Keeping the position in
the destination was rejected on paper, because a running `--delete` would remove it. A put that is refused or
delayed before it arrives needs [a rule of its own](bug_refused_put_lost_its_position.md).

**Cost.** A waiting put holds one of its member's 64 transfers. After an outage, later puts wait up to 10 s
for an interrupted one.

**Test.** `test_waiting_uploads_run_in_the_order_of_their_arrival`,
`test_waiting_upload_that_missed_its_turn_does_not_undo_a_later_one`.
