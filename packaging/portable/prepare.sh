#!/usr/bin/env bash
# Usage: prepare.sh DIRECTORY. Puts there what the portable build needs besides Debian's packages: a
# compiler for glibc 2.28, and the sources of the libraries of which Debian has no static archive.
set -euo pipefail
SCRIPT_DIRECTORY=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
mkdir -p "$1"
cd "$1"
if [[ -e complete ]]; then
  exit
fi
if ! command -v micromamba >/dev/null; then
  echo "The portable packages need micromamba in PATH, to install a compiler for glibc 2.28." >&2
  exit 1
fi
rm -rf toolchain
micromamba create --quiet --yes --prefix "$PWD/toolchain" --override-channels --channel conda-forge \
  gxx_linux-64=12 sysroot_linux-64=2.28
# The compiler would make its own directory the program's RPATH.
sed -i 's/%{!static:-rpath [^}]*}//' toolchain/lib/gcc/*/*/specs
# These headers only describe the kernel's interface. Debian's newer ones take their place.
(
  cd toolchain/x86_64-conda-linux-gnu/sysroot/usr/include
  rm -r asm asm-generic linux bits/{fcntl-linux,mman-linux,statx}.h netinet/udp.h
)

"$SCRIPT_DIRECTORY/../fetch_sources.sh" fmtlib libisal prometheus-cpp spdlog tomlplusplus
make --silent --jobs -C sources/libisal -f Makefile.unx units=erasure_code AS=nasm have_threads=n \
  lib >/dev/null
touch complete
