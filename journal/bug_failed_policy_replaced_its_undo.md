# A `policy apply` that had failed replaced the later, confirmed undo

**Found by** an independent, model-run test. The failed command's entry waited in a paused coordinator's socket.

**Cause.** The undo equalled the current document, so it committed nothing that the late entry conflicted with. `group add` and `group remove` had the same gap.

**Fix.** [A command that changes nothing commits a confirmation](decisions_from_the_log.md).

**Cost.** One more entry for such a command.

**Tests.** `CommandThatChangesNothingIsNotOvertakenByAnEarlierOne`, `AConfirmationRefusesTheEarlierChangesOfItsSettingOnly`.
