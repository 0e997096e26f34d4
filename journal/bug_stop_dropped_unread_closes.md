# A graceful stop dropped closed messages without a log line

**Found by** an independent, model-run test (packages-7): 27 messages in 36 stops were neither delivered nor logged, although their `close` had succeeded.

**Cause.** The daemon closed its clients' sockets without reading what they had taken. Both libraries also counted frames that they discarded after `EPIPE` as sent.

**Fix.** The daemon first shuts down the receiving side of its listener and of each client's socket, and then handles what remains. So each
frame is either read or refused. `close` fails with `reset` if its frame was refused or the daemon has gone. It still succeeds if the data is committed or
an opener wrote it before the peer's end arrived, so that a finished exchange does not fail. The first version exempted any stream whose peer had ended, and an
independent, model-run test showed that this covered the reply of every server that reads to the end. In Python it also does after the stream has raised an error, so that a `finally` block raises no second one.

**Cost.** `close` has a new error. On Windows, whose pipes have no half-close, a frame that is written during the stop itself can still be missed. A killed daemon logs nothing.

**Test.** `test_daemon_loss.py`, `ClientTest.KilledDaemonIsNeverACleanEnd`.
