# One paused listener froze the streams of every service

**Found by** the independent, model-run test of the core. It followed from [an earlier fix](bug_backlog_discarded_messages.md).

**Symptom.** 7,700 closed messages of 60 KB waited for `accept`. A download from another service then got neither data nor an
error, and every new stream was refused.

**Cause.** Those messages were exempt from resets below 512 MB, and only the refusal of all streams at 480 MB bounded them.
Writers wait from the same 480 MB.

**Fix.** The backlog is counted by node, peer and service, at both ends. From half of the memory, only the services that hold it
refuse new streams. Streams can be admitted before they have data, so the newest message also fails if the backlog exceeds the bulk
budget, which is below the limit at which writers wait. A waiting message under 16 KB now takes only its own size, so that
small ones still reach the listener's limit of 16,384.

At first, a service counted as holding the backlog from 256 KB, and the newest message of any service failed. A model-run review
showed that healthy services then lost messages. Both rules now apply to the services with an eighth of the limit.

**Cost.** A backlog of messages over 16 KB is refused at 128 MB from one peer instead of 256, and at 256 MB in all instead of 480.

**Tests.** The four cases of `PausedListenerTest` failed without the fix. `FullBacklogRefusesNewStreamsAndLosesNoMessage` has
a lower memory limit, so that its 100 messages still fill the backlog exactly.
