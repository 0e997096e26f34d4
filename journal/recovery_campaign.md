# The recovery campaign

The generated meshes of `check_generated` have at most ten homes, and missed every collapse that needs dozens of links.
`simulator.check_recovery` disturbs meshes of up to 230. In seeds 1-200, release 0.2.0 misses a condition in 45 cases:
the median in 30, and with failed streams in 20.
