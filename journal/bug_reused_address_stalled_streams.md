# Streams stalled when another member took over an address

Found by the independent, model-run test of histories and of relays. Streams stalled for over 3 s or timed
out.

**Cause.** The new owner's answer marked the link as unknown for good.

**Fix.** A report of any later packet clears the mark. Its cost was not measured.

**Test.** `AddressReuseTest`.
