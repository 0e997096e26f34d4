"""Private keys stay private after a copy that has changed their mode."""

import stat


def test_daemon_makes_a_copied_identity_private(office):
    path = office.state_directory / "identity.key"
    path.chmod(0o755)
    office.start()
    assert path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO) == 0
