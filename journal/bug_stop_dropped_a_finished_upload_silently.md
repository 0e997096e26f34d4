# A graceful stop dropped a forward's finished upload without a log line

**Found by** an independent, model-run test. A client wrote 1 MB and closed. After SIGTERM at either daemon the server had half of it, and no log said so.

**Cause.** The [earlier fix](bug_closed_upload_failed_without_log.md) looked only at the socket, but read-ahead had moved the upload into the stream. The peer's stop arrives as `reset`, which counted as routine.

**Fix.** Any end of a connection is logged if its input has ended and is not all acknowledged, or if this node aborts it with received data that its application has not taken.

**Cost.** None.

**Test.** `test_graceful_stop_logs_an_upload_whose_client_has_gone`.
