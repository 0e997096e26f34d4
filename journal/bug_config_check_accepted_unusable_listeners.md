# `config check` accepted files with which the daemon could never start

**Found by** the independent, model-run test of the operator's tools. With a wildcard and a loopback listener on one
port, or a very long `socket` name, `run` exited with 1, so systemd would restart it for ever.

**Cause.** Listen addresses were compared only for equality, and the socket's name was not checked.

**Fix.** Overlapping addresses are an error. The mesh's wildcard covers both families, and another listener's `[::]`
does unless `net.ipv6.bindv6only` is set. The socket's file name must have 1 to 90 bytes.

**Cost.** A reload with overlapping listeners now applies nothing, like any invalid file.

**Tests.** `ConfigTest.ErrorsNameFileLineAndKey`, `test_config_check_accepts_only_socket_names_that_work`.
