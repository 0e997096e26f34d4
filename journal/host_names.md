# Real host names and ports

## Problem

In a trial of 0.2.1, HTTPS failed on its certificate's name, redirects and git-lfs on the real names in responses, SMB on port 445, and a licence server on its second port.
Each remedy was a forward on every home.

## Spreading the names

| Option | Verdict |
|---|---|
| In the office's record | A record has 1,000 bytes |
| Each home asks each office | 240,000 sessions at full scale, and nothing from an office that is down |
| A digest in the record, and the table from any office | Chosen. Equal tables are fetched once, and only by homes with a proxy or a resolver |

## No stale answer may reach another server

- Opening `SERVICE.any` for a name would be wrong twice: two offices can use one service name for different servers, and the home's table can be old. So the stream
  names a hash of the host, only its claimants are candidates, and the accepting office maps it to a service, before the allow list and the access log.
- An address from a hash of the name alone collides with a probability of 11% among 1,000 names. So assignments are saved before they are published, and never reused.
- A local server on `0.0.0.0:22` makes the bind of `127.x.y.z:22` fail, and would then get that name's connections. So a name is published only with all its ports. A periodic
  retry was rejected, because it could take the port while sshd restarts.

## How the system finds the addresses

| Option | Verdict |
|---|---|
| Rewrite `resolv.conf` | Every lookup of the machine would depend on the daemon |
| Routing domains of systemd-resolved | They need a network interface, capture all names below a claimed one, and Debian 12 does not run it by default |
| An NSS module | Programs with a resolver of their own bypass it |
| Lines in `/etc/hosts` | Chosen: exact names, and nothing to configure. The DNS server remains for containers and dnsmasq |

The daemon stays unprivileged. A helper that runs as root copies only well-formed lines with addresses of 127.128.0.0/10, and starts only on a node that has `[resolver]`.
`domains` is required, so that no office can redirect an arbitrary name of an artist's machine.

The first helper replaced the file by a rename. A review showed that it could empty a file that another program was rewriting in place, that it dropped the mode and the
SELinux label, and that it trusted the daemon's user with the names. It now edits in place under a write lease, and reads `domains` itself.

The units ran under systemd 252 in a `systemd-nspawn` container. curl reached a name on port 80 after a reload that added `[resolver]`, a restart and a SIGKILL, and a stop
restored `/etc/hosts`. SELinux was not tested.

## An SMB read beside a copy

The trial measured 1.9 s for an open, a read and a close beside four outstanding reads of 1 MiB, and suspected Vantage's buffers. `./dev bench-session smb --down-mbit 50`, one run each:

| Path | Reads | Median | Copy |
|---|---|---|---|
| Vantage | 1 MiB | 1,995 ms | 45.5 Mbit/s |
| Direct BBR | 1 MiB | 1,997 ms | 47.9 Mbit/s |
| Direct BBR with `tcp_notsent_lowat` of 16 KB | 1 MiB | 1,899 ms | 48.1 Mbit/s |
| Vantage | 128 KiB | 263 ms | 42.4 Mbit/s |
| Direct BBR | 128 KiB | 285 ms | 41.3 Mbit/s |

Where the 4 MiB are, as means of `ss` and `vantage status` in two runs on a busy machine:

| | Through Vantage | Direct BBR |
|---|---|---|
| The server's socket | 1,270-1,360 KB | 3,010-3,080 KB, with what is in flight |
| The daemons' sockets | 100-150 KB | |
| The stream's buffers, with what is in flight | 240-280 KB | |
| The rest, in the server's own queue and the client's current read | About 2,300 KB | About 1,050 KB |

Vantage thus holds a tenth, most of it the bandwidth-delay product. The server answers in order, and the client keeps B bytes outstanding. At a rate R a new request therefore waits about B / R, whether those bytes are in the server, a socket or
a stream: three times 0.7 s here. Smaller buffers only move them, as the third row shows, so no byte-stream relay can do better. Only a relay that reorders SMB messages
could, and it must not let a lease break pass an earlier read, which encryption hides.
