# Open: a token takes a name from `ca issue` whose machine has not run

**Found by** the independent, model-run test of membership. The manual already listed it.

**Cause.** The root key signs offline, so the offices see the same state whether or not it has issued the
name.

**Fix.** None is possible while `ca issue` needs no office: two authorities that do not communicate
cannot keep one name unique. It would take a publication step that `ca issue` waits for, or separate name
spaces. Tokens with `--name` avoid it.

Refusing the names in an office's own `node:` rules was rejected: it misses the rules of other nodes, and refuses a machine whose
rule was written before its join. A `ca issue` that runs on a member could publish through its daemon. That would not cover a CA
off the mesh, and was not built.

**Test.** `test_token_does_not_take_an_issued_name`, expected to fail.
