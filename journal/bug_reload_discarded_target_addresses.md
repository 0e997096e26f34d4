# A reload during a DNS outage stopped a service

**Found by.** The independent, model-run tests of operations and of clients.

**Symptom.** After a change to `allow`, `reload` exited with 0 and every stream got `cannot resolve`.

**Cause.** Any change to a service replaced its resolver.

**Fix.** A service whose target is unchanged is updated in place.

**Test.** `test_reload_during_a_dns_outage_keeps_the_addresses_of_a_target`.
