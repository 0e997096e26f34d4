# Any token took a revoked name

**Found by** the independent, model-run test of durability. The holder of a rollout token joined as a
revoked office, and got its traffic and `node:` rules.

**Cause.** The name check ignored revoked certificates.

**Fix.** A revoked name needs a token with `--name`, as an expired one does.

**Cost.** Each home of a stolen office needs its own token to get its name back.

**Test.** `test_revoked_name_needs_a_token_for_that_name`.
