# Short connections to a LAN target collapsed after 14,000 a minute

**Found by.** The independent, model-run test of the connectors.

**Symptom.** When clients closed first, the rate fell from 771 to 120 connections a second, and the median of an
unrelated service rose from 3 to 46 ms.

**Cause.** The daemon then keeps each port in `TIME_WAIT` for a minute, and `connect` scans the used ones. Linux
reuses such ports only on loopback by default.

**Fix.** The package sets `net.ipv4.tcp_tw_reuse = 1`. The same run then went from 767 to 629 a second, and from
3 to 4 ms. No socket option does this, and closing with a reset would turn clean ends into failures.

**Cost.** The setting applies to every outgoing connection of the host, and needs TCP timestamps at the target.
A daemon that is not installed from the package needs it set by its administrator.

**Test.** `test_packaged_settings_free_the_ports_of_closed_connections_to_a_lan_target`.
