# Nine paused services made a healthy one lose closed messages

**Found by** a model-run review of [the backlog's limits](bug_backlog_froze_other_services.md).

**Symptom.** If the backlog was full of the messages of nine or more paused listeners, new messages to other services failed.

**Cause.** A service counted as paused from an eighth of the limit. With none that large, the newest message of any service failed.

**Fix.** The newest message of the largest service fails instead. A first attempt also refused new streams of every service with
half as much as the largest. In the test, that refused a healthy service's burst, so admission is unchanged.

**Cost.** Each such eviction takes one pass over the services in the backlog.

**Test.** `PausedListenerTest` now also runs with nine services. Two of those cases failed without the fix.
