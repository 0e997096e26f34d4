#!/usr/bin/env bash
# Usage: prepare.sh DIRECTORY. Puts there what the portable build needs besides Debian's packages: a
# compiler for glibc 2.28, and the sources of the libraries of which Debian has no static archive.
set -euo pipefail
mkdir -p "$1"
cd "$1"
if [[ -e complete ]]; then
  exit
fi
if ! command -v micromamba >/dev/null; then
  echo "The portable packages need micromamba in PATH, to install a compiler for glibc 2.28." >&2
  exit 1
fi
rm -rf toolchain apt sources
micromamba create --quiet --yes --prefix "$PWD/toolchain" --override-channels --channel conda-forge \
  gxx_linux-64=12 sysroot_linux-64=2.28
# The compiler would make its own directory the program's RPATH.
sed -i 's/%{!static:-rpath [^}]*}//' toolchain/lib/gcc/*/*/specs
# These headers only describe the kernel's interface. Debian's newer ones take their place.
(
  cd toolchain/x86_64-conda-linux-gnu/sysroot/usr/include
  rm -r asm asm-generic linux bits/{fcntl-linux,mman-linux,statx}.h netinet/udp.h
)

# The source packages come from the system's Debian mirror, whose configuration stays as it is.
mkdir -p apt/lists/partial sources
# shellcheck disable=SC2016
apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) main' 'Origin: Debian' |
  sort -u >apt/sources.list
readonly APT_OPTIONS=(-qq -o "Dir::Etc::sourcelist=$PWD/apt/sources.list"
  -o Dir::Etc::sourceparts=/dev/null -o "Dir::State::lists=$PWD/apt/lists" -o "Dir::Cache=$PWD/apt"
  -o "APT::Sandbox::User=$(id -un)")
apt-get "${APT_OPTIONS[@]}" update
(
  cd sources
  for package in fmtlib libisal prometheus-cpp spdlog tomlplusplus; do
    apt-get "${APT_OPTIONS[@]}" source "$package" >/dev/null
    mv "$package"-*/ "$package"
  done
)
make --silent --jobs -C sources/libisal -f Makefile.unx units=erasure_code AS=nasm have_threads=n \
  lib >/dev/null
touch complete
