# A forward dropped a TCP urgent byte

**Found by.** The independent, model-run test of field reports and dependencies.

**Symptom.** `abcDEFghi` arrived as `abcDEghi`, with a clean end.

**Cause.** Without `SO_OOBINLINE`, `recv` skips the urgent byte.

**Fix.** All of the gateway's TCP sockets set the option.

**Cost.** A stream has no urgent mark, so the receiver gets the byte as ordinary data.

**Test.** `test_urgent_byte_arrives_in_order`.
