"""Compares a package's third-party notices with the headers that its program was compiled from."""

import os
import re
import subprocess
from pathlib import Path

# The source packages of the system's C library, kernel interface and C++ library, which the Linux
# programs load or only call.
SYSTEM_PACKAGES = {"gcc-12", "glibc", "linux"}


def run(*command: object) -> str:
    return subprocess.check_output(list(map(str, command)), text=True)


def list_installed_headers(build_directory: Path) -> set[str]:
    """Returns the files below /usr that the compiler has read for the target `vantage`."""
    ninja = ["ninja", "-n", "-C", build_directory, "-t"]
    objects = [path for path in run(*ninja, "inputs", "vantage").split()
               if path.endswith((".o", ".obj"))]
    paths = set(re.findall(r"^ +(\S+)$", run(*ninja, "deps", *objects), re.MULTILINE))
    return {real_path for path in paths
            if (real_path := os.path.realpath(build_directory / path)).startswith("/usr/")}


def list_copyright_files(build_directory: Path) -> dict[str, Path]:
    """Maps the source package of each library in a build to its copyright file."""
    owners = run("dpkg-query", "--search", *list_installed_headers(build_directory))
    packages = set(re.findall(r"^([^:, ]+)\S*: ", owners, re.MULTILINE))
    rows = run("dpkg-query", "--show", "--showformat", "${source:Package} ${Package}\n", *packages)
    files = {source: Path("/usr/share/doc", package, "copyright")
             for source, package in map(str.split, rows.splitlines())
             if source not in SYSTEM_PACKAGES}
    sources = build_directory.with_name(f"{build_directory.name}-inputs") / "sources"
    return files | {path.parts[-3]: path for path in sources.glob("*/debian/copyright")}


def list_missing_notices(notices: bytes, copyright_files: dict[str, Path]) -> list[str]:
    """Returns the packages whose file `notices` lacks, and the licences that it only refers to."""
    licences = re.findall(rb"/usr/share/common-licenses/[\w.-]*\w", notices)
    files = copyright_files | {path.decode(): Path(path.decode()) for path in licences}
    return sorted(name for name, path in files.items() if path.read_bytes() not in notices)


def assert_notices_are_complete(path: Path, build_directory: Path) -> None:
    copyright_files = list_copyright_files(build_directory)
    assert {"cli11", "libgcrypt20", "libgpg-error", "libsodium"} <= copyright_files.keys()
    notices = path.read_bytes()
    assert list_missing_notices(notices, copyright_files) == []
    # The check must notice a library and a licence that are left out.
    for name in ("cli11", "/usr/share/common-licenses/LGPL-2.1"):
        text = copyright_files.get(name, Path(name)).read_bytes()
        assert list_missing_notices(notices.replace(text, b""), copyright_files) == [name]
