# Running the daemon in an imperfect environment

## Problem

An independent check of 0.1.0 found that the daemon depended on its surroundings in ways that no
document mentioned. A full stderr pipe stopped all traffic, a DNS refresh at the thread limit aborted
the process, an address that was not up at boot ended it, and a reload could fail while `systemctl
reload` reported success and a removed member kept its access.

## Reloading

| Option | Outcome |
|---|---|
| All or nothing, with an exit code | Rejected: a changed `listen` would still keep an emptied `allow` list from taking effect, and a port that cannot be bound is known only halfway |
| Rebind the mesh socket, so that nothing needs a restart | Rejected: `state_dir` still would |
| Apply all that can be applied, and report the rest | Chosen. The failure stays in the node's health, because SIGHUP has no exit code |

Open streams are checked against the new lists in one place, the stream table, and not in each kind of
bridge. That covered library streams too, which the report had not mentioned. A TCP connection whose
service is removed stays, as before, so that renaming a service does not cut a session.

## Addresses that appear later

Retrying `bind()` on a timer would need a pending state for four kinds of socket, and without its mesh
socket the daemon could not even answer `status`. `IP_FREEBIND` needs none of that. Its cost is that a
mistyped address no longer fails the start, so health, `doctor` and `reload` name it.

The unit reports readiness when the sockets listen, not when the node has caught up with the mesh.
That may take without limit, and systemd would kill a node that is rightly waiting.

## The log

| Option | Outcome |
|---|---|
| `O_NONBLOCK` on stderr | Rejected: the flag is shared with the parent's shell, and does nothing for a file |
| `poll()` before each write | Rejected: it races with other writers of the pipe |
| spdlog's thread pool and its stderr sink | Traffic continued, but SIGTERM hung in the test: the sink blocks inside stdio |
| The same pool, never joined, with a sink that calls `write()` | Chosen |

## DNS

| Resolver | Outcome |
|---|---|
| A thread for each `getaddrinfo()` call (0.1.0) | Failed at a limit on threads |
| c-ares 1.18, with a channel for each lookup so that it reads a laptop's `/etc/resolv.conf` again (0.2.0) | Needed a thread anyway for [a large hosts file](bug_hosts_file_stalled_event_loop.md). It ignored NSS modules, and an independent, model-run check found two seeds that `getent` resolved and it did not: behind a link-local name server, and after SERVFAIL for a search domain |
| `getaddrinfo()` on detached threads, of which one always exists | Chosen |

Each difference from the C library would have needed its own workaround, and the list has no end: the requirement is that a name works
if it works for the host's other programs. A call cannot be cancelled, so nothing waits for those threads, and a destroyed lookup only
loses its result. Up to 64 run at once, so that a dead name server does not delay a name from the hosts file. The change removed a
dependency. It costs one idle thread, and a dead name server now takes the timeouts of `resolv.conf`.

## TCP targets with a silent address

A name whose IPv6 address a firewall dropped cost every connection the timeout of 5 s. Only the last option was built.

- *Race the addresses* (RFC 8305). Even the first connection would be fast, but a slow server would get connections that nobody uses.
- *Start at the address that worked last,* as for UDP. That never returns to DNS's first choice after a mere refusal.
- *Try silent addresses last.* A timeout or an unreachable host moves an address to the end, until it succeeds. So does a client
  that gives up after 250 ms or more, or clients with short timeouts would keep it first for ever.

## UDP targets

UDP has no handshake that could choose between `::1` and `127.0.0.1`. Preferring IPv4 would only move
the fault to IPv6-only servers, and sending to every address would deliver twice to a dual-stack one.
The bridge keeps its last datagram, and sends it to the next address when the kernel reports a refusal.

## The configuration reader

Of 26 variants of the example file, as editors and people write it, 12 loaded and 14 were rejected with
the line and the cause; all 14 break TOML or the rules for names and types. Syntax errors now give the
column too, and name the cause for a UTF-16 file and for missing or typographic quotes.
