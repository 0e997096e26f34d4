"""A share whose file server does not answer delays only its own transfers."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from cluster import VANTAGE, connect, wait_until
from emulation import requires_emulator
from servers import assert_echoes, echo, exchange
from shares import add_share

pytestmark = requires_emulator


@pytest.fixture
def forward(cluster, office, add_tunnel, tmp_path):
    """Pauses the file server of the office's share, and returns a forward to an echo service."""
    (tmp_path / "backing").mkdir()
    share = add_share(office, tmp_path / "share")
    address = add_tunnel(echo)
    with subprocess.Popen(["bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0",
                           tmp_path / "backing", share]) as server:
        try:
            wait_until(lambda: os.path.ismount(share), "the share is mounted")
            cluster.start()
            server.send_signal(signal.SIGSTOP)
            yield address
        finally:
            server.send_signal(signal.SIGCONT)
            server.terminate()


def test_commands_work_beside_a_stalled_share(office, forward):
    assert office.get_status()["ready"]
    assert office.run("nc", f"{office.config['service'][0]['name']}.london",
                      input="ping").stdout == "ping"
    assert "did not answer" in office.run("doctor", expected_code=None).stdout


def test_reload_takes_effect_beside_a_stalled_share(office, forward):
    with connect(forward) as connection:
        office.run("reload")
        assert_echoes(connection)
    office.config["service"][0]["allow"] = []
    office.reload()
    assert exchange(forward) == (b"", "reset")


def test_daemon_stops_and_starts_beside_a_stalled_transfer(office, home, forward):
    threads = Path(f"/proc/{office.process.pid}/task")
    old_ids = set(os.listdir(threads))
    with subprocess.Popen([VANTAGE, "ls", "london:builds/", "--config", home.config_path]) as ls:
        try:
            wait_until(lambda: set(os.listdir(threads)) - old_ids, "the transfer has a thread")
            assert office.stop() == 0
        finally:
            ls.kill()
    office.start()
    assert office.stop() == 0
