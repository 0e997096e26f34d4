# A service with several ports forgot its target's silent address

**Found by** an independent, model-run test (connectors-12). A client that alternated between two ports waited 5 s each time.

**Cause.** The list of silent addresses included the port, and dropped those of other ports. The replying address of UDP flows had the same flaw.

**Fix.** Both compare IP addresses.

**Test.** `test_silent_address_of_a_target_is_tried_only_once`, which now uses two ports.
