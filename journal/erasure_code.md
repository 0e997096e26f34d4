# The erasure code and its size

## Problem

An interactive flight must survive loss without a round trip. The sender needs a code for packets of
unequal sizes, and a repair count for each flight.

## Code

XOR parity repairs one loss per group, and at 3% loss 2.2% of 8-packet flights lose two or more.
Random linear codes over GF(2^8) fail to decode from exactly k symbols about once in 256 blocks,
which is above the residual loss that p99 needs. Neither was built. A Cauchy matrix decodes from any
k symbols. ISA-L's `gf_gen_cauchy1_matrix` makes the coefficients depend on k; fixing the repair
rows at `48 + index` makes them depend on the two indices only.

## Repair count

The direct method computes the loss distribution of k + m packets for each m, in O(m^2 (k + m)).
"More than m of k + m are lost" is the same event as "loss m + 1 precedes delivery k", so one pass
over k states for each m suffices: O(k m), with no cache. The test compares it with exhaustive
enumeration of loss patterns.

Bursts dominate the cost. For one packet at 3% loss and a residual of 0.1%, independent loss needs
one copy, and a burst continuation probability of 0.5 needs five.
