# A stream kept, or got, a target that its address no longer named

**Found by** independent, model-run tests.

| Report | Symptom |
|---|---|
| connectors-14 | During a reload that reused a service's name, a request reached another host's server |
| connectors-4, packages-6 | A UDP flow, or a connection to a policy's service, outlived its port or host name |
| connectors-7 | A connection kept the groups of its PROXY header after a removal |
| A later test | A policy's service that could not start applied its `allow` list to the program that had its name |

**Cause.** A stream remembered only a service's name. The host name was resolved once, at the open, from a table that followed
the services by one turn. Later checks looked the name up in the configuration, which also has services that are not in effect.

**Fix.** A stream keeps the name in its open. It is resolved again when the listener gets the stream and at every change, and a different result ends the stream.
The host table changes in the same call as the services. Host names, access checks and listings all use the gateway's list of the services in effect.

**Cost.** An open that crosses such a reload is refused, which is safe to retry. A stream that names a host or a port holds one more string at its acceptor.
The TCP connections of an owner's service still outlast a reload, as documented.

**Test.** `test_target_changes.py`, `RetainedMessageTest.HeldMessageNeverReachesTheFormerServiceOfItsHost`.
