# Architecture review

A model that did not write the code has reviewed it three times against the conventions in
[CONTRIBUTING.md](../CONTRIBUTING.md).

| Review | Read |
|---|---|
| First | All of `src/` but `congestion`, `fec`, most of `wire` and parts of `routing` and `stream`; the Python client, the emulator and the load generator |
| Second | Every later change to `src/` and `tools/`: overload control, large-mesh failover, the bulk planner, headroom and the simulator's CPU model. Also the main controllers in `congestion`, and the new fault tests |
| Third | `cli`, `client`, `config`, `directory`, `enrolment`, `local_api` and `transfer`, parts of `identity`, `membership`, `gateway`, `tools/network` and the tests, the Python client and the user documents. It also used every command on real daemons, and ran the daemon under ThreadSanitizer |

Each time, scripts checked the whole tree for long files and functions, unused declarations, layering,
duplicates, and broken links or names in the documents. No file exceeded 500 lines, no top-level C++
function 60, and no product source included a higher layer.

The changes left simulations identical. The second review compared the output of `churn`, `household`,
`last_mile` and `cases/token_bucket`, and the traces of fault seeds 1 to 6 with `--rates`. The third
compared `churn`, `studio/mass_failure` and one generated scenario.

## Bugs fixed

| Bug | Test |
|---|---|
| A misspelt `[tuning] controller` passed `config check` and threw at the first circuit | `ConfigTest.ErrorsNameFileLineAndKey` |
| `config` and `relay` each defined `vantage::RelayConfig`, against the one-definition rule | None; one is renamed |
| A responder's set of used circuit numbers had no effective bound | `RangeSetTest`, for the operation only |
| A session rejection's text reached terminals unmasked, and a transfer error's with C1 controls | `TextTest`, for the masking only |
| The Python client could not read a configuration file with a byte order mark | `test_python_client.py` |
| On a hop under 66 kbit/s the headroom limit fell below the minimum rate, which inverted the bounds of `std::clamp` | `LinkRateControllerTest` |
| A relay that refused a circuit kept a zero count for its creator for good | None; the count is not observable |
| Above a round trip of 1.3 s, a working stream of small messages failed the check for large packets | `FailoverTest.StreamOfSmallMessagesSurvivesARoundTripOfSeconds` |
| `get FILE /dev/null`, run as root, replaced the device with a regular file. Any special file or symlink could be replaced | `test_file_does_not_replace_a_special_file_or_a_symlink` |
| A tree gave its root's mode to an existing destination, such as `/tmp` or a private home directory | `test_existing_destination_directory_keeps_its_permissions` |
| A tree of mode 0700 was readable by everyone until its last file arrived | `test_private_tree_is_private_while_it_is_received_and_after_a_resume` |
| `NODE:SHARE//PATH` was `denied` | `test_symlink_within_the_share_is_a_valid_source` |
| `ca revoke` with a misspelt name only reported success. It now warns; it cannot fail, because a home that joined and never ran is unknown too | `test_revoke_warns_of_a_misspelt_name` |
| A node whose name another machine had taken reported itself healthy | `test_node_reports_that_another_machine_took_its_name` |
| A Python stream that was garbage-collected stayed open in the daemon for good | `test_unreferenced_streams_are_released` |

## Small and large inputs

On loopback, on a shared machine, one run each. None was far from its reference, so none was changed.

| Input | Time | Reference |
|---|---|---|
| `get` of 3 B; of 1 GiB | 0.02 s; 3.6 s | `cp` of the latter, unsynced: 1.2 s |
| `get` of 40,000 files; again, unchanged | 3.4 s; 0.2 s | `cp -a`: 3.4 s |
| 3,000 connections in turn through a forward | 2.2 s | Without it: 0.7 s |
| A configuration with 6,000 services | `config check` 0.06 s; a reload blocks the node for 0.09 s | |
| 3,000 joins with one token | 34 s | The rate limit allows 30 s. Each join rewrites the invitations, which raised the office's p99 from 3 to 11 ms |

## Structure fixed

| Finding | Change |
|---|---|
| Text escaping was in `membership/name.h`, with three copies elsewhere | `base/text.h` |
| Four readers of a bounded byte | `ByteReader::ReadBoundedU8` |
| File I/O was in `identity`, so `config` and `transfer` depended on it | `io/durable_file.h` |
| Boost.JSON was compiled twice, and `monitoring` linked `local_api` for it | One target |
| Two unrelated headers were called `field_codec.h`; `host_port.cc` had no header | Renamed; added |
| The `.vantage` suffix and the rule for internal services were each spelled out several times | Defined once |
| The blocking and asyncio Python streams repeated five methods | `StreamBase` |
| An unused worker pool, three accessors, a counter and `LinkMac::VerifyTag` | Removed |
| A test in `wire` included `link` | Moved |
| `Session` also shared bulk, refused streams and dated stalls, and `BulkPlanner` was as dense | `BulkCircuits`, `SessionAdmission`, `StallTracker`; `BulkCandidates`, `BulkRouteSet`, `BulkTrial` |
| `CapacityEstimator` held three rules for recognizing a token bucket among its other state | `TokenBucketDetector` |
| `InteractiveShaper` kept a ring of sent bytes beside its control law | `SendHistory` |
| The list of unverified streams was handled in three files of `StreamMultiplexer` | `UnverifiedStreams` |
| `OpenForRepair` had callers that repair nothing, and `GetAssumedCapacity(true)` hid its meaning | `OpenWithoutBudget`; named constants |
| `CertificateSigner::AdmitRequest` repeated `ActionBudget` | Removed |
| One file read a scenario's network, traffic and events | `network_reader.cc` |
| Two test headers were called `router_test_support.h` and `routing_test_support.h` | One is renamed |

## Left as it is

| Finding | Why |
|---|---|
| `congestion`, `routing` and `transport` have many tuned constants, some inline and without a rationale | The measurements behind them are in the other journal pages, and an invented rationale would mislead |
| Three classes recognize a token bucket: `PolicerMemory`, `HeadroomLimit` and `TokenBucketDetector`. `InteractiveShaper` and `CapacityEstimator` each estimate the uplink | Each uses other evidence. Merging them changes behaviour, so it needs the benchmarks again. It is the largest simplification left |
| `LinkRateController` has over 20 members that its rules share | The rules act on one share, and no further part separates cleanly |
| `Circuit` and `StreamMultiplexer` each span several source files | The split is by direction over one state, and the headers say so |
| `directory` and `routing` include `link`, `relay` and `transport` headers without linking those targets | They use only abstract interfaces, plain structures and constants |
| `HandshakeService` counts handshakes in a `TokenBucket` of bytes | `ActionBudget` has no fractional cost and no changing rate |
| A member can make a node probe all its links every 2 s, by reporting an address change | The cost is bounded, and the time limits do not hold against denial of service |
| `tools/simulator/fast_crypto` replaces classes at link time | An interface would add a virtual call per packet to the product |
| `config` and `tools/network` each have a `TableReader` | One reports every error to a user; the other throws at the first, and reads ranges |
| The defaults of `max_streams` and `stall_timeout` appear in both `Config` and the core | The simulator runs the core without `config`. Change them together |
