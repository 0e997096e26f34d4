# The health was `ok` while a share failed every request

**Found by** an independent, model-run test.

**Symptom.** The share's directory belonged to root, or its disk was unmounted. `doctor` named no share.

**Cause.** `doctor` tested only that the path is a directory, with its caller's rights and mounts. The daemon had no state of its shares.

**Fix.** The daemon [probes each share](health_of_services.md) every 5 s and after a reload, through the function that opens it for a request.

**Cost.** A short-lived thread for each share every 5 s. An automounted share no longer expires.

**Test.** `test_share_that_fails_requests_is_named_until_its_repair`, with seven faults.
