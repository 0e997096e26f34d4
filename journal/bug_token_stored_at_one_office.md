# `ca invite` confirmed a token that one office held

**Found by** the independent, model-run test of membership. No other office honoured it.

**Cause.** Any outcome was accepted.

**Fix.** It needs a majority, and an office asks a majority before it calls a token unknown.

**Cost.** A minority cannot invite.

**Test.** `MinorityCreatesNoToken`.
