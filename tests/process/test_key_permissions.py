"""Private keys stay private after a copy that has changed their mode."""

import os
import stat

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
