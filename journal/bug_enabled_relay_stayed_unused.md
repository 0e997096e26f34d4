# A home that relayed again stayed unused

Found by the independent, model-run test of relays. Requests got `unreachable` beside a live link to that
home.

**Cause.** Its neighbours kept its earlier record.

**Fix.** It sends them the new record, and `RelayRecovery` asks for it. The simulated test also passes without
the fix; only the case on real daemons showed the difference. Its cost was not measured.

**Test.** `HomeRelayRecoveryTest`.
