"""Private keys stay private after a copy that has changed their mode."""

import os
import stat

from cluster import run_vantage
from members import invite
from shares import requires_root

SERVICE_USER_ID = 41999


def test_daemon_makes_a_copied_identity_private(office):
    path = office.state_directory / "identity.key"
    path.chmod(0o755)
    office.start()
    assert path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO) == 0


@requires_root
def test_run_by_root_keeps_an_identity_that_the_service_reads_through_its_group(office):
    path = office.state_directory / "identity.key"
    os.chown(office.state_directory, SERVICE_USER_ID, SERVICE_USER_ID)
    os.chown(path, 0, SERVICE_USER_ID)
    path.chmod(0o640)
    office.start()
    assert stat.S_IMODE(path.stat().st_mode) == 0o640


@requires_root
def test_identity_of_another_owner_that_all_users_can_read_is_logged(office):
    os.chown(office.state_directory, SERVICE_USER_ID, SERVICE_USER_ID)
    (office.state_directory / "identity.key").chmod(0o644)
    office.start()
    office.stop()
    assert "all users can read" in office.read_log()


# Arguments: an empty directory, and a command. It runs on a host that has only the package's user.
ON_NEW_HOST = f"""set -eu
mount -t tmpfs tmpfs "$0"
mkdir "$0/upper" "$0/work"
mount -t overlay overlay -o "lowerdir=/etc,upperdir=$0/upper,workdir=$0/work" /etc
mount -t tmpfs tmpfs /var/lib
rm -rf /etc/vantage
echo vantage:x:{SERVICE_USER_ID}:{SERVICE_USER_ID}::/:/bin/false >/etc/passwd
umask 077
exec "$@"
"""


@requires_root
def test_join_gives_the_service_only_a_mirror_directory_that_it_creates(office, tmp_path):
    office.start()
    token = invite(office, "--uses", "2")
    (tmp_path / "host").mkdir()
    (tmp_path / "old").mkdir()
    for name, directory in (("a", f"{tmp_path}/new/mirrors/"), ("b", tmp_path / "old")):
        run_vantage("join", token, "--name", name, "--mirror-directory", directory,
                    wrapper=["unshare", "--mount", "sh", "-c", ON_NEW_HOST, tmp_path / "host"])
    assert [(tmp_path / name).stat().st_uid for name in ("new", "new/mirrors", "old")] == [
        0, SERVICE_USER_ID, 0]
    assert stat.S_IMODE((tmp_path / "new/mirrors").stat().st_mode) == 0o755
