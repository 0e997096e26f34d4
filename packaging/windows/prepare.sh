#!/usr/bin/env bash
# Usage: prepare.sh DIRECTORY. Puts there what the Windows build needs besides Debian's MinGW
# packages: three DLLs from conda-forge, the sources of the other libraries, and their headers.
set -euo pipefail
SCRIPT_DIRECTORY=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
mkdir -p "$1"
cd "$1"
if [[ -e complete ]]; then
  exit
fi
if ! command -v micromamba >/dev/null; then
  echo "The Windows build needs micromamba in PATH, to install libsodium, SQLite and zstd." >&2
  exit 1
fi
rm -rf include win64
CONDA_OVERRIDE_WIN=10 micromamba create --quiet --yes --prefix "$PWD/win64" --platform win-64 \
  --override-channels --channel conda-forge libsodium=1.0 libsqlite=3 zstd=1.5
"$SCRIPT_DIRECTORY/../fetch_sources.sh" fmtlib libisal prometheus-cpp spdlog tomlplusplus
make --silent --jobs -C sources/libisal -f Makefile.unx arch=mingw units=erasure_code AS=nasm \
  have_threads=n lib >/dev/null

# Single libraries, because the directory also has the headers of glibc.
mkdir include
ln -s /usr/include/{boost,CLI,fmt,isa-l,prometheus,protozero,spdlog,tl,toml++,xxhash.h} include
# GCC 12.2 makes a path from UTF-8 as if it were Latin-1 (bug 95048). A copy hides that header.
mkdir include/bits
sed 's/struct _UCvt : std::codecvt<wchar_t, char, std::mbstate_t>/struct _UCvt : std::codecvt_utf8_utf16<wchar_t>/' \
  "$(x86_64-w64-mingw32-g++-posix -print-file-name=include/c++/bits/fs_path.h)" >include/bits/fs_path.h
touch complete
