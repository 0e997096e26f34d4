# A graceful restart refused the streams of a library's listener

**Found by** the independent, model-run test of the core.

**Symptom.** A daemon restarted within 0.1 s, and its listener returned 0.7 s later. The streams that had waited got
`unknown_service`, and 11 of 100 closed messages were lost.

**Cause.** A listener can return only after its daemon has started, but a stream without one was refused at once. The same
happened before the exit, where the daemon removes its listeners while it still answers.

**Fix.** For its first 2 s, a node holds such streams until their listener appears. Once it has stopped serving, it tells
the opener to wait for the next process, whether or not the listener still exists.

**Cost.** A misspelt service gets its error up to 2 s later, just after a start.

**Tests.** `LateListenerTest.StreamWaitsForListenerThatReturnsAfterItsDaemon` and
`PeerRestartTest.StoppingProcessDoesNotDenyItsService` failed without the fix.
