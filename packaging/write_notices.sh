#!/usr/bin/env bash
# Usage: write_notices.sh OUTPUT [LIBRARY...] Writes the copyright notices and licences of the
# libraries of every build, and of each LIBRARY: the name of an installed Debian package, the
# absolute path of an unpacked source package, or that of a licence file.
set -euo pipefail
readonly OUTPUT=$1 COMMON_LICENSES=/usr/share/common-licenses
shift
readonly LIBRARIES=("$@"
  libcli11-dev libexpected-dev libfmt-dev libgcrypt20-dev libgpg-error-dev libisal-dev
  libprotozero-dev libsodium-dev libspdlog-dev libsqlite3-dev libtomlplusplus-dev libxxhash-dev
  libzstd-dev prometheus-cpp-dev libboost1.81-dev)

# Arguments: TITLE FILE
print_section() {
  printf '\n======== %s ========\n\n' "$1"
  cat "$2"
}

print_libraries() {
  local library title file
  local -A printed_titles
  for library in "${LIBRARIES[@]}"; do
    if [[ $library != /* ]]; then
      title=$(dpkg-query --show --showformat '${source:Package} ${source:Version}' "$library")
      file=/usr/share/doc/$library/copyright
    elif [[ -d $library ]]; then
      title=$(sed -En '1s/^(\S+) \((\S+)\).*/\1 \2/p' "$library/debian/changelog")
      file=$library/debian/copyright
    else
      title=${library##*/licenses/}
      file=$library
    fi
    if [[ ! -v printed_titles[$title] ]]; then
      printed_titles[$title]=1
      print_section "$title" "$file"
    fi
  done
}

{
  cat <<'END'
The Vantage program contains or loads the libraries below. A heading with a version names a source
package of Debian, which is at https://snapshot.debian.org/package/NAME/VERSION/. Each notice covers
its whole package, including tools and manuals that the program does not contain.

To use the program with a changed library, as the GNU LGPL permits for libgcrypt and libgpg-error,
install that library and run "./dev package" in the source tree of Vantage.
END
  print_libraries
} >"$OUTPUT.new"
# Debian's notices refer to these texts instead of repeating them.
license_paths=$(grep -Eo "$COMMON_LICENSES/[A-Za-z0-9.-]*[A-Za-z0-9]" "$OUTPUT.new" | sort -u)
for path in $license_paths; do
  print_section "$path" "$path"
done >>"$OUTPUT.new"
mv "$OUTPUT.new" "$OUTPUT"
