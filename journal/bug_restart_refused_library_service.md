# A graceful restart refused the streams of a library's listener

**Found by** the independent, model-run test of the core.

**Symptom.** A daemon restarted within 0.1 s, and its listener returned 0.7 s later. The streams that had waited got
`unknown_service`, and 11 of 100 closed messages were lost.

**Cause.** A listener can return only after its daemon has started, but a stream without one was refused at once. The same
happened before the exit, where the daemon removes its listeners while it still answers.

**Fix.** For 2 s after it has noticed the restart, an opener retries such a stream to a named node every 50 to 200 ms. Once a node
has stopped serving, it tells the opener to wait for the next process, whether or not the listener still exists.

The first fix held the streams at the restarted node. A second model-run test showed that this delayed `SERVICE.any` by 2 s, and
lost the closed messages of a 0.2.0 opener, which forgets them once they are acknowledged. So the node refuses at once again
(`AnycastRecoveryTest.RestartedOfficeWithoutItsListenerHoldsNoStream`).

**Cost.** A misspelt service gets its error about 2 s later, just after a restart. An opener that runs 0.2.0, or has not noticed
the restart, still gets `unknown_service`.

**Tests.** `LateListenerTest.StreamWaitsForListenerThatReturnsAfterItsDaemon` and
`PeerRestartTest.StoppingProcessDoesNotDenyItsService` failed without the fix.

With a fixed retry interval of 200 ms, the limits of `LateListenerTest` had risen from 200 to 500 ms for the accept, and from 2.3 to
3 s for the refusal. An independent, model-run review judged that looser. The original limits hold again: a stream is retried after
50 ms, but only one per 20 ms is retried sooner than after 200 ms, which bounds the added load.
