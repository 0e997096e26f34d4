# A program for older distributions

## Problem

The 0.2.1 program needed glibc 2.36, GLIBCXX 3.4.30 and 15 shared libraries, so it did not load on Rocky Linux 8 or 9 or on Ubuntu 22.04, which
studios run. 27 links of the packaged documents led to files that the package lacked.

## Options

| Option | Decision |
|---|---|
| A fully static program | No. `getaddrinfo` and `getpwuid` load the host's NSS modules, which is unsafe with another glibc, and studios use SSSD |
| Shared libraries beside the program | No. Debian's need glibc 2.34, so all would come from a second source, in versions that no test runs |
| Debian's compiler with an old sysroot | No. Its `libstdc++.a` calls `arc4random` and `pthread_cond_clockwait` |
| conda-forge's GCC 12 and glibc 2.28 sysroot, with Debian's headers and static archives | Taken. The libraries are the versions that the tests run |

Debian's archives of libgcrypt, libsodium, SQLite, xxHash and zstd link against glibc 2.28 unchanged. fmt, spdlog, toml++, ISA-L and Prometheus's
serializer have no archive, and are compiled from Debian's source packages. libsystemd has neither an archive nor a separable source, so every build now
sends the three `sd_notify` messages itself, in 20 lines. That also removes three libraries that it loaded.

## What went wrong

- Header-only fmt, spdlog and toml++ made the build take 39 CPU minutes on a busy machine, so they are compiled once.
- The sysroot describes Linux 4.18, without `UDP_GRO` or `STATX_MNT_ID`. Defining each missing constant would break with the next one that the code uses, so
  Debian's kernel headers replace the sysroot's.
- libstdc++ looks for `<sys/single_threaded.h>`, found Debian's, and then failed to link. The build defines that variable as 0, which is always safe.
- The compiler's own specs add its directory as an RPATH. The test that reads the dynamic section found it.
- A kernel without mount IDs would have made every mount look like the same one, silently. Transfers now fail there, with the version that they need.

## Not tested

The tests run a mesh and a transfer with glibc 2.28's loader and libraries, on the build machine's kernel. The RPM is unpacked, not installed, so its two
scripts have not run. Nothing ran on Rocky Linux or Ubuntu.
