# An invalid `traffic_class` failed every stream of a Python client

**Found by** the independent, model-run test of the connectors, as a lead.

**Cause.** The library sent any number, and the daemon ends a connection after an illegal frame.

**Fix.** `connect` and `listen` check it, and raise `invalid_argument`.

**Cost.** None.

**Test.** `test_invalid_traffic_class_fails_only_its_own_call` failed without the fix.
