# The resolver's listeners were not counted against the descriptor limit

**Found by.** An independent, model-run test.

**Symptom.** With a hard limit of 4,096 and a name with 250 ports, 419 of 3,000 connections were reset without a log line, and `vantage status` failed.

**Cause.** The listeners could take half of the descriptors, and connections were still admitted up to all of them.

**Fix.** The limit on connections is lower by the listeners' descriptors.

**Cost.** `max_socket_count` shows the lower limit.

**Test.** `test_listeners_of_names_count_against_the_descriptor_limit`.
