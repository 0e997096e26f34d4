# A restart made claimed host names look unclaimed

**Found by.** An independent, model-run test.

**Symptom.** A home that started without an office sent a private name to the public server, answered 403 at its proxy, and served a PAC file without the name.
Its old hosts file could send the name to a local server on the same port. If all offices restarted while a name's owner was down, the name stayed unknown for 32 to 75 s after its return.

**Cause.** No node saved the host tables, and an empty set counted as complete after 3 s or two failed fetches. The hosts file outlived the process that held its ports. Retries backed off to 64 s.

**Fix.** Nodes save the tables, and open the names' ports and rewrite the hosts file at their start. A missing table makes other names a 502 for as long as it is missing. Retries back off to 4 s, and
start again when the owner restarts. See [unknown_host_names.md](unknown_host_names.md).

**Cost.** One state file. A name that was withdrawn while a node was off stays until the node reaches an office. While a table is missing, other names and `/proxy.pac` wait 3 s.
The first start after an upgrade has no saved tables.

**Test.** The three tests of restarts and missing tables in `HostDirectoryTest`; `test_home_without_an_office_never_takes_a_name_for_unclaimed`; `test_start_without_an_office_publishes_no_name_whose_port_is_in_use`.
