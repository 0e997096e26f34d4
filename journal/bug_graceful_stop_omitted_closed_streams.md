# A graceful stop did not reset closed streams with unsent data

**Found by.** The independent, model-run test of the connectors.

**Symptom.** The slow reader of a reply that the server had finished got nothing for the service's whole stall
timeout.

**Cause.** The last phase of a stop reset only streams that had an owner.

**Fix.** It also resets, and logs, each closed stream whose data is not acknowledged.

**Test.** `test_graceful_stop_resets_a_closed_stream_with_unsent_data`.
