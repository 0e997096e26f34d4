# A link over TCP stalled at an MTU under 1,260 bytes

- **Finder:** two independent, model-run tests.
- **Symptom:** On a path that drops packets over 1,200 bytes without ICMP, a reply of 10 KB took 54 s, with no error and a health of `ok`.
  Homes whose UDP worked stalled too, whenever they tried TCP.
- **Cause:** The segment size fitted 1,280 bytes, while the product promises 1,100. Linux probes the MTU only if a sysctl says so.
- **Fix:** Segments of 1,040 bytes, which fit 1,100 with IPv6.
- **Cost:** By the header sizes, 0.7% of the goodput over TCP.
- **Left:** A receiver counts its peer's oversized MTU probes as losses, which can start a needless trial of TCP. The trial no longer stalls.
  Windows sets no segment size, so there the office's announced one applies.
- **Test:** `test_streams_pass_a_path_that_silently_drops_large_segments`, now at 1,100 bytes.
