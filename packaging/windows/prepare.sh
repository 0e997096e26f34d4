#!/usr/bin/env bash
# Usage: prepare.sh DIRECTORY. Puts there what the Windows build needs besides Debian's MinGW
# packages: the sources of the other libraries, static archives of those in C, and their headers.
set -euo pipefail
SCRIPT_DIRECTORY=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
mkdir -p "$1"
cd "$1"
# The marker holds the script that has filled the directory.
if cmp --silent complete "$SCRIPT_DIRECTORY/prepare.sh"; then
  exit
fi
readonly HOST=x86_64-w64-mingw32
readonly COMPILER="ccache $HOST-gcc-posix" FLAGS="-O2 -fstack-protector-strong"
readonly JOBS=--jobs=${JOB_COUNT:-$(nproc)}
rm -rf complete include libraries.log
trap '[[ -e complete || ! -e libraries.log ]] || tail -n 40 libraries.log >&4' EXIT
exec 4>&2
"$SCRIPT_DIRECTORY/../fetch_sources.sh" fmtlib libisal libsodium libzstd prometheus-cpp spdlog \
  sqlite3 tomlplusplus
{
  (
    cd sources/sqlite3
    make -f Makefile.linux-gcc TOP=. sqlite3.c
    # shellcheck disable=SC2086
    $COMPILER $FLAGS -DSQLITE_OMIT_LOAD_EXTENSION -c sqlite3.c
    "$HOST-ar" rcs libsqlite3.a sqlite3.o
  ) &
  make "$JOBS" -C sources/libisal -f Makefile.unx arch=mingw units=erasure_code AS=nasm \
    have_threads=n lib
  make "$JOBS" -C sources/libzstd/lib CC="$COMPILER" CFLAGS="$FLAGS" AR="$HOST-ar" \
    ZSTD_LEGACY_SUPPORT=0 libzstd.a
  (
    cd sources/libsodium
    autoreconf --install
    ./configure --host="$HOST" --disable-shared CC="$COMPILER" CFLAGS="$FLAGS"
    make "$JOBS" -C src
  )
  wait $!
} >libraries.log 2>&1

# Single libraries, because the directory also has the headers of glibc.
mkdir include
ln -s /usr/include/{boost,CLI,fmt,isa-l,prometheus,protozero,spdlog,tl,toml++,xxhash.h} include
ln -s ../sources/{libsodium/src/libsodium/include/sodium{,.h},libzstd/lib/zstd.h,sqlite3/sqlite3.h} include
# GCC 12.2 makes a path from UTF-8 as if it were Latin-1 (bug 95048). A copy hides that header.
mkdir include/bits
sed 's/struct _UCvt : std::codecvt<wchar_t, char, std::mbstate_t>/struct _UCvt : std::codecvt_utf8_utf16<wchar_t>/' \
  "$("$HOST-g++-posix" -print-file-name=include/c++/bits/fs_path.h)" >include/bits/fs_path.h
# Its semaphores lose a wakeup between their check and their wait (bug 106183), which can block the
# destructor of a std::stop_callback forever. The copy checks and notifies under the mutex.
sed -e 's/_M_cv.wait(_M_mtx);/if (__atomic_load_n(__addr, __ATOMIC_SEQ_CST) == __old) &/' \
  -e 's/if (__all)$/lock_guard<mutex> __l(_M_mtx); &/' \
  "$("$HOST-g++-posix" -print-file-name=include/c++/bits/atomic_wait.h)" >include/bits/atomic_wait.h
cp "$SCRIPT_DIRECTORY/prepare.sh" complete
