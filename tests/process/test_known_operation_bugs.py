"""Open bugs of the daemon's operation."""

import contextlib
import os
import signal
import socket
import subprocess

import pytest
from cluster import VANTAGE, wait_until
from emulation import requires_emulator
from known_bugs import check_promise, mark_known_bug
from servers import is_listening
from shares import add_share


def wait_for_exit(process, timeout):
    """Returns False if `process` still runs after `timeout`."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout)
    return process.returncode is not None


@pytest.fixture
def start_beside_stalled_share(cluster, office, home, tmp_path):
    """Pauses the file server of the office's share, and returns a function to start commands."""
    (tmp_path / "backing").mkdir()
    share = add_share(office, tmp_path / "share")
    commands = []

    def start(node, *arguments):
        commands.append(subprocess.Popen([VANTAGE, *arguments, "--config", node.config_path]))
        return commands[-1]

    with subprocess.Popen(["bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0",
                           tmp_path / "backing", share]) as server:
        try:
            wait_until(lambda: os.path.ismount(share), "the share is mounted")
            cluster.start()
            server.send_signal(signal.SIGSTOP)
            yield start
        finally:
            server.send_signal(signal.SIGCONT)
            server.terminate()
            for command in commands:
                command.kill()
                command.wait()


@requires_emulator
@mark_known_bug("every command accesses the paths of all shares")
def test_status_works_beside_a_stalled_share(office, start_beside_stalled_share):
    check_promise(wait_for_exit(start_beside_stalled_share(office, "status"), 5), "status hangs")


@requires_emulator
@mark_known_bug("the daemon joins its transfer threads without a timeout", is_deterministic=False)
def test_sigterm_ends_a_daemon_with_a_stalled_transfer(office, home, start_beside_stalled_share):
    wait_for_exit(start_beside_stalled_share(home, "ls", "london:builds/"), 2)
    office.send_signal(signal.SIGTERM)
    check_promise(wait_for_exit(office.process, 12), "the daemon still runs")


@mark_known_bug("the command cannot find the socket in an invalid file")
def test_reload_with_a_top_level_syntax_error_shows_in_health(office):
    office.start()
    office.config_path.write_text(office.config_path.read_text().replace("[]", '["a" "b"]'))
    office.run("reload", expected_code=2)
    office.write_config()
    check_promise("reload" in office.get_status()["health"], "health omits the failed reload")


@mark_known_bug("the old listener closes before the new one is bound")
def test_failed_move_of_the_metrics_port_keeps_the_old_one(office):
    address = office.add_listener("metrics")
    office.start()
    with socket.create_server(office.add_listener("metrics")):
        office.reload()
    check_promise(is_listening(address), "no monitoring port is left")


@requires_emulator
@mark_known_bug("health includes only errors of loading the state", is_deterministic=False)
def test_full_state_disk_shows_in_health(office):
    # A limit on file sizes fails every write, as a full disk does.
    office.start()
    subprocess.run(["prlimit", f"--pid={office.process.pid}", "--fsize=0"], check=True)
    office.run("ca", "invite", expected_code=1)
    check_promise(office.get_status()["health"] != "ok", "health is ok")
