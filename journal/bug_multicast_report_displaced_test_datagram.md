# The kernel's token bucket passed 179 datagrams instead of 180

**Found by** one run of `test_token_bucket_depth_agrees_with_the_kernel_token_bucket_filter`.

**Cause.** The test's datagrams fill the filter's bucket and buffer exactly. A new interface also sends IPv6 multicast reports
at random times, and one that entered the buffer during the burst displaced a datagram. That happened in 3 of 1,500
runs, and in 16 of 16 with a packet of the same size inserted.

**Fix.** Both tests of the filter disable IPv6 on that interface first. In 1,500 further runs, the filter carried only the test's
datagrams, and never fewer than 180. A late sender only increases that count. The bound, which had been lowered to 175, is 180 again.

**Cost.** None. The product was not involved.
