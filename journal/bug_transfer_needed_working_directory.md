# Transfers failed in an inaccessible working directory

**Found by** the independent, model-run test of clients and connectors.

**Symptom.** `sudo -u USER vantage get` failed in /root, although its paths were absolute.

**Cause.** The command always opened ".".

**Fix.** It opens "/" for an absolute path.

**Test.** `test_absolute_paths_need_no_access_to_the_working_directory`.
