#!/usr/bin/env bash
# Usage: fetch_sources.sh PACKAGE... Unpacks Debian's source packages into sources/PACKAGE in the
# current directory. They come from the system's mirror, whose configuration stays as it is.
set -euo pipefail
rm -rf apt sources
mkdir -p apt/lists/partial sources
# shellcheck disable=SC2016
apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) main' 'Origin: Debian' |
  sort -u >apt/sources.list
readonly APT_OPTIONS=(-qq -o "Dir::Etc::sourcelist=$PWD/apt/sources.list"
  -o Dir::Etc::sourceparts=/dev/null -o "Dir::State::lists=$PWD/apt/lists" -o "Dir::Cache=$PWD/apt"
  -o "APT::Sandbox::User=$(id -un)")
apt-get "${APT_OPTIONS[@]}" update
cd sources
for package in "$@"; do
  apt-get "${APT_OPTIONS[@]}" source "$package" >/dev/null
  mv "$package"-*/ "$package"
done
