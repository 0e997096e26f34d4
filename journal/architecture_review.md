# Architecture review

A model that did not write the code reviewed it against the conventions in
[CONTRIBUTING.md](../CONTRIBUTING.md). It read all of `src/` but `congestion`, `fec`, most of `wire`
and parts of `routing` and `stream`, as well as the Python client, the emulator and the load generator.
Scripts checked the whole tree for long files and functions, unused declarations, layering, clashing
type names, duplicates and broken links. The simulator's output for `churn.toml` was identical before
and after the changes.

No file exceeded 500 lines, and no top-level C++ function or Python function 60. No product source
included a higher layer.

## Bugs fixed

| Bug | Test |
|---|---|
| A misspelt `[tuning] controller` passed `config check` and threw at the first circuit | `ConfigTest.ErrorsNameFileLineAndKey` |
| `config` and `relay` each defined `vantage::RelayConfig`, against the one-definition rule | None; one is renamed |
| A responder's set of used circuit numbers had no effective bound | `RangeSetTest`, for the operation only |
| A session rejection's text reached terminals unmasked, and a transfer error's with C1 controls | `TextTest`, for the masking only |
| The Python client could not read a configuration file with a byte order mark | `test_python_client.py` |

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

## Left as it is

| Finding | Why |
|---|---|
| `congestion`, `routing` and `transport` have many tuned constants, some inline and without a rationale | They were still being tuned, and an invented rationale would mislead |
| `Session` selects circuits, shares bulk among them and refuses streams; `BulkPlanner` is as dense | They are the next to split. Both were being changed during the review |
| `Circuit` and `StreamMultiplexer` each span several source files | The split is by direction over one state, and the headers say so |
| `directory` and `routing` include `link` and `transport` headers without linking those targets | They use only the abstract interfaces and plain structures |
| `config` and `tools/network` each have a `TableReader` | One reports every error to a user; the other throws at the first, and reads ranges |
| The defaults of `max_streams` and `stall_timeout` appear in both `Config` and the core | The simulator runs the core without `config`. Change them together |
| `CarriesBulk` in `daemon` is repeated in `PingClient` | It is one expression, and belongs on `CircuitRoles` |
