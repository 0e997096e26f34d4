# A get that could not open the ticket file overwrote a later put (partly open)

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** An operator changes only the socket's group. That group's waiting get is passed by a later put, and then overwrites it.

**Cause.** A get without the file took no ticket, and nothing checked afterwards whether it had been passed.

**Fix.** It asks the daemon to give the file the socket's group again. If it still has no ticket, or runs in another mount
namespace, the daemon refuses it when its history has a later transfer.

**Still open.** Outside writable shares there is no history, so another user's later get can be overwritten. A file that everybody
can read would let any local user block all transfers, and failing every such get that waits would break plain use.

**Test.** `test_get_without_a_ticket_file_does_not_undo_a_later_one`, with one case that is expected to fail.
