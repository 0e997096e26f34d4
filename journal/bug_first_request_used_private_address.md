# The first request goes to an office's unreachable address

Open, with no test or attempted fix. The independent, model-run test of the core measured 2.3 to 6.1 round
trips. `Neighbor` sends the first flight only to the record's first address, and does not resend it when
another link comes up.
