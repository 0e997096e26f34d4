# `ca revoke` failed against the daemon of another release

**Found by** the independent, model-run review of the quorum rule.

**Symptom.** Between an upgrade and the daemon's restart, `ca revoke`, `retire` and `publish` failed with "out of range".
The commands of 0.2.0 failed likewise against the new daemon.

**Cause.** The reply to `inspect_name` had gained five keys and lost `complete`.

**Fix.** The reply has `complete` again, and the command derives the newer keys from it if they are absent.

**Test.** `test_revocation_works_with_the_replies_of_0_2_0`.
