# Two overload tests that a redraw failed

Moving the policy's rank inside the status message changed its size, which redrew every simulation. Two tests then failed. Both were known to be marginal.

## `SharedDownlinkOverloadTest`, `Uploads`

Nineteen homes overload an office's downlink, and the p99 of accepted uploads must stay under 132 ms. One of eight workloads gave 133.1.
The slow requests come in clusters of 30 ms, when several homes' gaps end together. The limit follows the mean delay, which left too little room for that tail.

The attempted fix made the limit aim at 0.8 of the target delay for random arrivals. Over 24 placebos of the eight workloads:

| | Mean p99 | Standard deviation | Worst | Over 132 ms | Accepted uploads |
|---|---|---|---|---|---|
| Before | 122.1 ms | 4.6 | 137.2 | 4 of 192 | 619 |
| After | 121.1 ms | 3.8 | 131.4 | 0 of 192 | 593 |

It was **undone**: it cost 4% of the accepted uploads, and `SixfoldOverloadTest` then missed its goodput in 29 cases of 13 draws instead of 5. A lower mean only
trades goodput for the tail. A fix must spread the homes' turns instead. The miss is known issue O12. The test is unchanged: an unrelated change has since redrawn it, and it passes by chance.

## `OpenerKnowsWhetherItsPeerIsOverloadedOrSilent/10`

It required the peer's announced fraction to be under 0.5 at four times its capacity. In this case the opener's downlink is as narrow as the peer's uplink.
The opener then refuses for its own limit too, and [by design](hop_state.md) those refusals are no demand on the peer. Over 25 draws the fraction ranged from 0 to 1,
while 13 to 91 of 500 lookups were accepted. So the assertion did not measure the refusals.

The replacement requires, at every rate, that under a quarter of the last second's lookups is accepted, which is the link's capacity. It keeps the limit of 0.5 where the opener's
link is wider, and adds that case at 20 Mbit/s: the fraction was 0.26 to 0.45 in all 50 runs at 20 and 100 Mbit/s.

An independent, model-run review found that this was weaker: at 10 Mbit/s it caught each of four planted faults in 0 of 100 draws. The test now also requires the last second's mean fraction
to be under 0.75, which catches them in 96 to 100 draws, and fails 3 without a fault. The old assertion failed 31.

The case at 10 Mbit/s still fails in 10 of those 25 draws, at an assertion other than the new one. That is unfixed.
