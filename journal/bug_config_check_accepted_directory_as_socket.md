# `config check` accepted `socket = "."`

**Found by** a model-run review of [an earlier fix](bug_config_check_accepted_unusable_listeners.md).

**Symptom.** The file passed the check, although no daemon can bind that path.

**Cause.** Only the length of the file name was checked.

**Fix.** `.`, `..` and the path of `state_dir` are errors. The check reads no disk, so it does not notice other directories.

**Cost.** None.

**Test.** Three rows of `ConfigTest.ErrorsNameFileLineAndKey`. The previous program accepts all three.
