"""The .deb and the tarball work outside the checkout."""

import re
import shlex
import shutil
import subprocess
import tarfile

import cluster as cluster_module
import pytest
from cluster import REPOSITORY, VANTAGE, run_vantage
from emulation import requires_emulator
from servers import echo, exchange

BUILD_TIMEOUT = 600


def run(*command, **options):
    return subprocess.check_output(command, text=True, timeout=BUILD_TIMEOUT, **options)


@pytest.fixture(params=["DEB", "TGZ"])
def prefix(request, tmp_path, monkeypatch):
    """Unpacks a new package, and makes its program the one that nodes run."""
    run("cpack", "-G", request.param, "--config", VANTAGE.parents[1] / "CPackConfig.cmake",
        cwd=tmp_path)
    if request.param == "DEB":
        (package,) = tmp_path.glob("vantage_*.deb")
        assert "libsodium" in run("dpkg-deb", "--field", package, "Depends")
        run("dpkg-deb", "--extract", package, tmp_path)
        directory = tmp_path / "usr"
    else:
        (package,) = tmp_path.glob("vantage-*.tar.gz")
        shutil.unpack_archive(package, tmp_path)
        directory = tmp_path / package.name.removesuffix(".tar.gz")
    monkeypatch.setattr(cluster_module, "VANTAGE", directory / "bin/vantage")
    return directory


def test_package_runs_a_mesh_and_has_its_companion_files(prefix, cluster, add_tunnel):
    forward = add_tunnel(echo)
    cluster.start()
    assert exchange(forward) == (b"ping", "eof")

    run_vantage("config", "check", "--config", prefix / "share/doc/vantage/examples/vantage.toml")
    assert "Upgrading" in (prefix / "share/doc/vantage/CHANGELOG.md").read_text()
    assert "User=vantage" in (prefix / "lib/systemd/system/vantage.service").read_text()
    assert list(prefix.glob("lib/**/cmake/vantage/vantage-config.cmake"))
    assert (prefix / "share/man/man1/vantage.1").exists()
    assert (prefix / "share/bash-completion/completions/vantage").exists()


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


def test_installation_applies_every_kernel_setting_of_the_package():
    settings, script = ((REPOSITORY / "packaging" / name).read_text()
                        for name in ("30-vantage.conf", "postinst"))
    assert re.findall(r"--prefix=(\S+)", script) == re.findall(r"^(\S+) =", settings, re.MULTILINE)


def test_program_is_hardened():
    description = run("readelf", "--wide", "--dynamic", "--segments", "--dyn-syms", VANTAGE)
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
        assert re.search(rf'^\.BI? "?{command}\b', man_page, re.MULTILINE), command
        assert f"`vantage {command}" in reference
