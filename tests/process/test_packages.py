"""The .deb and the tarball work outside the checkout."""

import re
import shlex
import shutil
import subprocess
import tarfile
from pathlib import Path

import cluster as cluster_module
import pytest
from cluster import REPOSITORY, VANTAGE, run_vantage
from emulation import requires_emulator
from notices import assert_notices_are_complete
from servers import echo, exchange
from test_transfer import write_varied_tree

BUILD_TIMEOUT = 600
PORTABLE_BUILD = REPOSITORY / "build/portable"
OLD_GLIBC = REPOSITORY / "build/portable-inputs/toolchain/x86_64-conda-linux-gnu/sysroot/lib64"

requires_portable_build = pytest.mark.skipif(not (PORTABLE_BUILD / "bin/vantage").exists(),
                                             reason="the portable build needs micromamba")


def run(*command, **options):
    return subprocess.check_output(command, text=True, timeout=BUILD_TIMEOUT, **options)


def build_package(generator, build_directory, output_directory, pattern):
    run("cpack", "-G", generator, "--config", build_directory / "CPackConfig.cmake",
        cwd=output_directory)
    (package,) = output_directory.glob(pattern)
    return package


@pytest.fixture(params=["DEB", "TGZ", pytest.param("RPM", marks=requires_portable_build),
                        pytest.param("portable", marks=requires_portable_build)])
def prefix(request, tmp_path, monkeypatch):
    """Unpacks a new package, and makes its program the one that nodes run."""
    directory = tmp_path / "usr"
    if request.param == "DEB":
        package = build_package("DEB", VANTAGE.parents[1], tmp_path, "vantage_*.deb")
        assert "libsodium" in run("dpkg-deb", "--field", package, "Depends")
        run("dpkg-deb", "--extract", package, tmp_path)
    elif request.param == "RPM":
        package = build_package("RPM", PORTABLE_BUILD, tmp_path, "vantage-*.rpm")
        assert "useradd" in run("rpm", "--query", "--scripts", "--package", package)
        run("sh", "-c", 'rpm2cpio "$0" | cpio --extract --make-directories', package, cwd=tmp_path)
    else:
        build = PORTABLE_BUILD if request.param == "portable" else VANTAGE.parents[1]
        package = build_package("TGZ", build, tmp_path, "vantage-*.tar.gz")
        shutil.unpack_archive(package, tmp_path)
        directory = tmp_path / package.name.removesuffix(".tar.gz")
    monkeypatch.setattr(cluster_module, "VANTAGE", directory / "bin/vantage")
    return directory


# Arguments: an empty directory and the package. The overlay takes every change to the system, and
# has no /run/systemd. Debian's packages are not in the database of rpm, hence --nodeps.
RPM_LIFECYCLE = """set -eu
mount -t tmpfs tmpfs "$0"
cd "$0"
mkdir upper work root
mount -t overlay overlay -o lowerdir=/,upperdir=upper,workdir=work root
rm -rf root/run/systemd
touch root/dev/null
mount --bind /dev/null root/dev/null
chroot root userdel vantage 2>/dev/null || true
rpm --root "$PWD/root" --install --nodeps "$1"
rpm --root "$PWD/root" --verify --nodeps vantage
chroot root getent passwd vantage
chroot --userspec vantage:vantage root /usr/bin/vantage --version
mkdir -p root/var/lib/vantage && echo kept >root/var/lib/vantage/identity.key
rpm --root "$PWD/root" --upgrade --replacepkgs --nodeps "$1"
rpm --root "$PWD/root" --erase vantage
test ! -e root/usr/bin/vantage
test ! -e root/usr/share/doc/vantage
cat root/var/lib/vantage/identity.key
"""


@requires_emulator
@requires_portable_build
def test_rpm_installs_upgrades_and_uninstalls_with_its_scriptlets(tmp_path):
    package = build_package("RPM", PORTABLE_BUILD, tmp_path, "vantage-*.rpm")
    (tmp_path / "system").mkdir()
    output = run("unshare", "--mount", "sh", "-c", RPM_LIFECYCLE, tmp_path / "system", package,
                 stderr=subprocess.STDOUT)
    assert "scriptlet failed" not in output
    assert re.search(r"^vantage:x:\d+:\d+::/var/lib/vantage:/sbin/nologin$", output, re.MULTILINE)
    assert run_vantage("--version").stdout in output
    assert output.endswith("kept\n")


def has_anchor(page, anchor):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    anchors = [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]
    return anchor in [f"{name}-{anchors[:index].count(name)}" if name in anchors[:index] else name
                      for index, name in enumerate(anchors)]


def list_broken_links(directory):
    broken_links = []
    for page in directory.rglob("*.md"):
        for path, anchor in re.findall(r"\]\((?!https?:)([^)# ]*)#?([^) ]*)\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and not has_anchor(target, anchor)):
                broken_links.append((page.name, path, anchor))
    return broken_links


def test_package_runs_a_mesh_and_has_its_companion_files(prefix, cluster, add_tunnel, request):
    forward = add_tunnel(echo)
    cluster.start()
    assert exchange(forward) == (b"ping", "eof")

    run_vantage("config", "check", "--config", prefix / "share/doc/vantage/examples/vantage.toml")
    assert "Upgrading" in (prefix / "share/doc/vantage/CHANGELOG.md").read_text()
    assert "User=vantage" in (prefix / "lib/systemd/system/vantage.service").read_text()
    has_client_library = any(prefix.glob("lib/**/cmake/vantage/vantage-config.cmake"))
    assert has_client_library == (request.node.callspec.params["prefix"] in ("DEB", "TGZ"))
    assert_notices_are_complete(prefix / "share/doc/vantage/THIRD-PARTY-NOTICES.txt",
                                VANTAGE.parents[1] if has_client_library else PORTABLE_BUILD)
    assert list(prefix.glob("share/man/man1/vantage.1*"))
    assert list_broken_links(prefix / "share/doc/vantage") == []
    assert (prefix / "share/bash-completion/completions/vantage").exists()


def test_link_check_finds_the_links_that_leave_the_manual(tmp_path):
    assert list_broken_links(REPOSITORY / "docs") == []
    assert list_broken_links(shutil.copytree(REPOSITORY / "docs", tmp_path / "docs")) != []


def test_link_check_finds_a_missing_heading(tmp_path):
    (tmp_path / "page.md").write_text("# A `b`\n# A b\n[c](#a-b) [d](page.md#a-b-1) [e](#a-b-2)")
    assert list_broken_links(tmp_path) == [("page.md", "", "a-b-2")]


@requires_portable_build
def test_portable_program_needs_only_glibc_2_28():
    description = run("readelf", "--wide", "--dynamic", "--version-info",
                      PORTABLE_BUILD / "bin/vantage")
    assert set(re.findall(r"Shared library: \[(\w+)", description)) <= {
        "ld", "libc", "libdl", "libm", "libpthread", "libresolv", "librt"}
    assert max(map(int, re.findall(r"GLIBC_2\.(\d+)", description))) <= 28
    assert not re.search("RPATH|RUNPATH", description)


@requires_portable_build
def test_portable_program_runs_on_glibc_2_28(tmp_path, monkeypatch, request):
    program = tmp_path / "vantage"
    shutil.copy(PORTABLE_BUILD / "bin/vantage", program)
    run("patchelf", "--set-interpreter", OLD_GLIBC / "ld-linux-x86-64.so.2", "--force-rpath",
        "--set-rpath", OLD_GLIBC, program)
    monkeypatch.setattr(cluster_module, "VANTAGE", program)
    forward = request.getfixturevalue("add_tunnel")(echo)
    download = request.getfixturevalue("download")

    maps = Path(f"/proc/{request.getfixturevalue('home').process.pid}/maps").read_text()
    assert "libc-2.28.so" in maps
    assert exchange(forward) == (b"ping", "eof")
    write_varied_tree(download.source)
    assert download.run()["file_count"] > 0
    download.assert_copied()


@requires_emulator
def test_tarball_of_an_ordinary_user_belongs_to_root(tmp_path):
    run("unshare", "--map-user=1000", "--map-group=1000", "cpack", "-G", "TGZ", "--config",
        VANTAGE.parents[1] / "CPackConfig.cmake", cwd=tmp_path, umask=0o002)
    with tarfile.open(*tmp_path.glob("vantage-*.tar.gz")) as archive:
        assert {(entry.uid, entry.gid, entry.uname, entry.gname, entry.mode & 0o022)
                for entry in archive} == {(0, 0, "root", "root", 0)}


def test_unit_serves_shares_from_their_real_file_systems():
    unit = (REPOSITORY / "packaging/vantage.service").read_text()
    assert "PrivateTmp=" not in unit
    assert re.search("^After=.*remote-fs.target", unit, re.MULTILINE)


def test_units_reload_reaches_the_daemon_although_its_file_is_unreadable(office):
    unit = (REPOSITORY / "packaging/vantage.service").read_text()
    [command] = re.findall("^ExecReload=(.*)", unit, re.MULTILINE)
    office.start()
    environment = {"PATH": str(VANTAGE.parent), "MAINPID": str(office.process.pid),
                   "VANTAGE_CONFIG": office.config_path}
    run(*shlex.split(command), env=environment)
    office.config_path.unlink()
    with pytest.raises(subprocess.CalledProcessError):
        run(*shlex.split(command), env=environment)
    office.wait_for_log("reload failed")


@pytest.mark.parametrize("script_name", ["postinst", "portable/rpm_post.sh"])
def test_installation_applies_every_kernel_setting_of_the_package(script_name):
    settings, script = ((REPOSITORY / "packaging" / name).read_text()
                        for name in ("30-vantage.conf", script_name))
    assert re.findall(r"--prefix=(\S+)", script) == re.findall(r"^(\S+) =", settings, re.MULTILINE)


@pytest.mark.parametrize("program", [
    VANTAGE, pytest.param(PORTABLE_BUILD / "bin/vantage", marks=requires_portable_build)])
def test_program_is_hardened(program):
    description = run("readelf", "--wide", "--dynamic", "--segments", "--dyn-syms", program)
    for marker in ("BIND_NOW", "GNU_RELRO", "PIE", "__stack_chk_fail", "_chk@GLIBC"):
        assert marker in description


def complete(*words):
    script = ('source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _vantage;'
              'echo "${COMPREPLY[@]}"')
    return run("bash", "-c", script, REPOSITORY / "packaging/vantage.bash", VANTAGE, *words).split()


def test_completion_offers_subcommands_and_options():
    assert complete("ca", "i") == ["init", "invitations", "invite", "issue"]
    assert complete("--config", "a.toml", "ping", "london", "--l") == ["--load"]
    assert complete("--config", "") == []


def test_references_cover_every_command():
    man_page = (REPOSITORY / "packaging/vantage.1").read_text().replace(r"\-", "-")
    reference = (REPOSITORY / "docs/commands.md").read_text()
    commands = [f"{name} {subcommand}".strip()
                for name in complete("") for subcommand in complete(name, "") or [""]]
    assert "ca revoke" in commands
    for command in commands:
        assert re.search(rf'^\.B[IR]? "?{command}\b', man_page, re.MULTILINE), command
        assert f"`vantage {command}" in reference
