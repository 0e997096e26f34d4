# A Windows home node

Many artists use Windows, and 0.2.1 ran only on Linux. The protocol core has no I/O and cross-compiled with one changed include. The work was in
`src/platform`, and in the POSIX calls that had spread through `src/apps`.

Everything here ran under Wine 8.0, built with MinGW-w64 GCC 12.2. Nothing ran on Windows. A statement about Windows itself is from its documentation or
from common experience, and is marked *(Windows)*. No figure says anything about performance on Windows.

## The split

| Option | Verdict |
|---|---|
| A POSIX emulation, such as Cygwin | Not tried. It adds a run-time layer, and gives neither a service nor access lists |
| A second daemon on Boost.Asio's completion ports | The gateway's rules for resets would exist twice |
| `#ifdef` at each call | Over 200 call sites |
| **One header, with a body in `linux/` and one in `windows/`** | Chosen. The event loop, the gateway, durable files and copy detection stay shared |

`errno` stays the error channel of the socket calls, so the gateway changed by one call name per site. Windows errors that no caller tests are stored negated.

The split's cost on Linux, alternately before and after, as CPU time of both daemons on loopback. The machine had a load of 100 on 32 cores, so this shows only
that any difference is below the noise:

| | Before | After |
|---|---|---|
| µs per request of 4 bytes | 120, 103, 135, 132 | 126, 104, 97, 112 |
| s per GB | 6.1, 6.9, 6.2, 5.4 | 6.5, 4.7, 4.8, 5.3 |

## Readiness, and resets

The event loop needs to hear of a reset while it waits to write, and must not hear of a mere end of file then.

| Option | Result |
|---|---|
| `WSAPoll` | Reports `POLLHUP` whatever was asked. A blocked writer whose peer had half-closed woke 14,395 times a second. Its timeout is in ms, and it cannot wait for an event |
| `select` | Reports a reset only to readers *(Windows)* |
| `WSAEventSelect` | Reports the close once, so not a reset after an end of file *(Windows)* |
| **The socket driver's poll request, beneath all three** | Has separate bits for the two, and completes to an event, so one wait covers sockets, a high-resolution timer and wake-ups. The same blocked writer costs 0.02 s of CPU time in 3 s, as does an idle daemon |

Microsoft does not document that request, but libuv and others depend on it. Each turn submits all sockets, which suits a home and not an office.

Under Wine, a poll consumes the socket's error, after which `recv` returns 0. `ReceiveBytes` therefore asks the driver before it reports an end of file.
Without that, both tests of resets fail, and the history checker finds 43 violations in 869 streams. No Windows error maps to `EPIPE`, by which the gateway
concludes that the input was complete.

Windows cannot say how much sent data is unacknowledged, and discards unread data at a reset anyway *(Windows)*. A reset is therefore passed on at once.

## The local API

| Option | Verdict |
|---|---|
| `AF_UNIX` | Wine lacks it, so it could not be tested |
| Loopback TCP with a secret | A second way to authenticate, which firewalls can block |
| Threads that copy between a pipe and a socket pair | Two threads and two copies for each end |
| **A named pipe with emulated readiness** | One read is always pending. A write counts only when it has completed, so what `Close()` has sent survives the process |

All users share the names of pipes, so a fixed name could be taken first. The name is random, and stands with its owner's SID in the file at the socket's path.
The client checks the pipe's owner, and allows only identification.

The service may not duplicate a handle from a user's process *(Windows)*, so commands pass no files to it, and a Windows home serves no peers.

## The service

It runs as the virtual account `NT SERVICE\Vantage`. The configuration and the state are under `Program Files`, because any user may create files under
`ProgramData` before the installer does *(Windows)*. wixl 0.101 can set no recovery actions, groups or `PATH`, so `vantage service configure` and one imported
table do. It also schedules `RemoveExistingProducts` last whatever `After` says, so that has a number. By hand: an upgrade to a higher version restarted the node and left
one product, and a downgrade was refused.

Copy detection uses the file ID instead of the birth time. A backup restores the creation time, and a file inherits that of the one that it replaces *(Windows)*.

## The file system

Windows refuses to rename a directory while anything below it is open *(Windows)*, and a commit does exactly that with its stages. Wine allows it, so a plain port
would have passed every test and failed for every user. A `Directory` therefore holds no handle. It keeps a path and a file ID, follows this process's renames, and
checks the ID each time that it opens the path; names are then resolved from that handle one at a time. Temporary instrumentation found no `File` open at or below the
subject of any of 998 checks of renames and deletions in the transfer tests.

Overlapping `get`s into one tree found three faults, in turn:

1. A directory that another process had removed gave an I/O error. The first idea, to report it as missing, is wrong for one that was only moved: a `put` could take its
   files for deleted. NTFS tells the two apart by ID. Elsewhere the error stays.
2. POSIX lets a removed directory be inspected and listed, and the transactions rely on that (2 of 3 runs failed).
3. A deleted file keeps its name while another process has it open, so its directory was not yet empty (1 of 3). Removals and renames now retry for 2 s.

After that, 36 of 36 runs passed.

Names are checked in three places: each entry of a manifest before anything is fetched, each name that is created, and each component of a local path. The third was
missing at first. A tree's own name becomes part of the user's path, so `get 'NODE:SHARE/..\escape' .` left its directory. Case collisions need no code, since the commit
already asks the file system. Short names such as `PROGRA~1` are refused because they can alias a reserved directory.

NTFS does not count as native: a store to a mapped page need not set a time *(Windows)*, and only an administrator can flush a volume. So there is no hash cache, and each file
is synced by itself. This is the first thing to measure on real Windows.

## Faults of the toolchain

| Fault | How it showed | Fix |
|---|---|---|
| `std::filesystem::path` reads a `std::string` as Latin-1, but `string()` returns UTF-8 (GCC bug 95048) | A mirror at `Büro 東京` became `BÃ¼ro …`. Transfers passed, since they convert by themselves | `prepare.sh` hides the header with a corrected copy. Auditing each conversion would not hold for new code |
| Destructors of `thread_local` objects run after their storage is freed (GCC bug 80816) | In a probe, 376 of 400 destructors saw overwritten members. The cipher cache and zstd's context are such objects | A replacement of `__cxa_thread_atexit`: 0 of 400 |
| Without a futex, a semaphore loses a wakeup between its check and its wait (GCC bug 106183) | One `get` of 279, on a loaded machine, hung after its commit. Wine's debugger showed a thread in the destructor of a `std::stop_callback`, which any stoppable wait has. A loop of 20,000 releases hung in 3 of 3 runs | A corrected copy of the header: 0 of 3. `_GLIBCXX_USE_POSIX_SEMAPHORE` would create a kernel object for each wait, and was not tried |

## Libraries and their licences

The first MSI had conda-forge's DLLs of libsodium, SQLite and zstd, and with them Microsoft's `vcruntime140.dll`, whose terms of redistribution are not those of free software. It had no notice but Vantage's own.
All three are now compiled from Debian's source packages and linked statically. The program imports only DLLs of Windows, has the versions that the Linux tests run, and needs no `micromamba`. That costs about 3 CPU minutes in a cold build.

The Linux packages lacked notices too: even the `.deb` contains CLI11, protozero and Boost.JSON. `write_notices.sh` copies each package's own copyright file when a package is made, with the licence texts that Debian only refers to.
Its list of packages is explicit, because ninja cannot report a build's headers during that build. The tests ask it afterwards, and fail if a header's package has no notice.

## Build and tests

A cold build takes about 40 CPU minutes on a loaded machine. On three sample files, a precompiled header saved 12 to 34%, and `-O1` nothing to 17%. Neither was worth its
complications with ccache and clang-tidy. The build and the tests run beside the other tests instead. The tests share one Wine prefix, which takes 700 MB and 9 s.

| Planted fault | Tests that failed |
|---|---|
| No check for a reset at the end of file | Both reset tests, and the history through a relay's failure |
| Keys readable by everyone | The test of private files |
| No check of the pipe's owner | The test of that |
| No name check in manifests, in creations or in local paths | 12 of 13 cases; the kernel-level check still refused the other |

Wine's own traps: a second `wineboot` starts a second service manager, which does not know the first one's services. Its installer does not wait for a service to stop.
A UDP socket on any address of 127/8 sends from 127.0.0.1, and a closed UDP port was never reported to the daemon. ext4 reuses inode numbers, which NTFS does not, so the test of overlapping `get`s uses tmpfs.

Once, `vantage status` exited with 1 and no output, for which the program has no path; 1,200 further starts did not repeat it. Debian's Wine has no preloader, and its heap
lands anywhere in a range of 1 GB that includes the fixed page of shared user data, so about one start in several thousand should fail like that. The tests now turn address
randomization off and show that error. The cause is inferred, not observed.
