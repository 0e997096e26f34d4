"""The manual's procedures, and the commands that check a node before and after them."""

import contextlib
import fcntl
import json
import signal
import subprocess
import time

import pytest
from cluster import VANTAGE, run_vantage, wait_until
from members import copy_disk, invite, is_ready_after_startup, restart_with_disk, revoke

MAX_SOCKET_NAME_SIZE = 90
# How long `ca publish` waits for a node that may yet catch up.
STORE_TIMEOUT = 4.5


def test_config_check_accepts_only_socket_names_that_work(office):
    office.config["socket"] = "s" * (MAX_SOCKET_NAME_SIZE + 1)
    office.write_config()
    assert "socket: the file name" in office.run("config", "check", expected_code=2).stderr
    office.config["socket"] = "s" * MAX_SOCKET_NAME_SIZE
    office.start(waits_until_ready=False)


@contextlib.contextmanager
def block_startup(node, path):
    """Starts the daemon, whose first open() of `path` returns only after the block."""
    node.write_config()
    with path.open("r+b") as file:
        # The lease blocks the daemon's open(). SIGURG, which reports that, is ignored by default.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        with node.log_path.open("ab") as log:
            node.process = subprocess.Popen([VANTAGE, "run", "--config", node.config_path],
                                            stderr=log)
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK,
                   f"the daemon opens {path.name}")
        yield


def test_sigterm_ends_a_daemon_whose_main_thread_is_already_blocked(office):
    office.start()
    office.stop()
    with block_startup(office, office.state_directory / "setups.state"):
        assert office.stop() == 0
    assert "the stop was blocked" in office.read_log()


@pytest.mark.parametrize("file_name", ["london.toml", "london-state/identity.key"])
def test_sighup_during_the_startup_reloads(cluster, office, file_name):
    with block_startup(office, cluster.directory / file_name):
        office.send_signal(signal.SIGHUP)
    office.wait_until_ready()
    office.wait_for_log("reloaded")


def test_repair_of_the_only_office_does_not_wait_for_each_revocation(office, home, tmp_path):
    path = tmp_path / "home.revocation"
    revoke(office, home.name, "--out", path)
    office.start()
    restart_with_disk(office, copy_disk(office, "identity.key"))
    assert not is_ready_after_startup(office)

    def time_publication():
        start_time = time.monotonic()
        office.run("ca", "publish", path, expected_code=1)
        return time.monotonic() - start_time

    assert min(time_publication() for _ in range(3)) < STORE_TIMEOUT
    office.stop(signal.SIGKILL)
    office.start(waits_until_ready=False)
    office.run("force-ready")
    home.start(waits_until_ready=False)
    wait_until(lambda: "has been revoked" in home.get_status()["health"], "the home is refused")


def test_doctor_only_warns_of_a_revoked_seed(cluster, office, home):
    paris = cluster.add_node("paris", "office")
    home.config["seeds"].append(paris.config["listen"])
    cluster.start()
    revoke(home, "paris", "--revoke-homes")
    home.stop()
    home.start()
    home.wait_for_log("is rejected")
    [check] = [check for check in json.loads(home.run("doctor", "--json").stdout)["checks"]
               if "is rejected" in check["detail"]]
    assert check["result"] == "warning" and "remove it from seeds" in check["fix"]


def test_doctor_passes_at_an_office_whose_only_peer_was_revoked(cluster, office):
    paris = cluster.add_node("paris", "office")
    cluster.start()
    revoke(office, "paris", "--revoke-homes")
    office.config["seeds"] = [paris.config["listen"]]
    office.reload()
    office.wait_for_log("is rejected")
    assert "remove it from seeds" in office.run("doctor", "--json").stdout


def test_revocation_with_the_ca_of_another_mesh_is_not_recorded(office, tmp_path):
    office.start()
    run_vantage("ca", "init", "--dir", tmp_path / "other-ca")
    result = office.run("ca", "revoke", "--dir", tmp_path / "other-ca", "london", expected_code=1)
    assert not (tmp_path / "other-ca/revoked/london").exists()
    assert "Nothing was revoked" in result.stderr


def test_revoked_only_office_confirms_nothing(cluster, office, home):
    office.start()
    invitation = json.loads(invite(office, "--json"))
    revoke(office, "london", "--revoke-homes")
    for arguments in (["publish", cluster.ca_directory / "issued" / home.name],
                      ["cancel", invitation["id"]],
                      ["revoke", "--dir", cluster.ca_directory, home.name]):
        assert "no longer a member" in office.run("ca", *arguments, expected_code=1).stderr
