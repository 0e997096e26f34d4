"""The daemon's service manager, log reader, resolver, resource limits and local users."""

import contextlib
import fcntl
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest
import vantage
from cluster import TIMEOUT, VANTAGE, Cluster, wait_until
from emulation import requires_emulator
from servers import echo, exchange, is_listening
from shares import Transfer, add_share, write_build

NOBODY = 65534
AS_NOBODY = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]


@pytest.fixture
def cluster(monkeypatch):
    """Unlike the usual cluster, its directory and program are accessible to every user."""
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        monkeypatch.setattr("cluster.VANTAGE", shutil.copy(VANTAGE, directory))
        with contextlib.closing(Cluster(Path(directory))) as instance:
            yield instance


def replace_system_file(cluster, path, content):
    """Returns a wrapper command under which the file at `path` has `content`."""
    replacement = cluster.directory / Path(path).name
    replacement.write_text(content)
    return ["unshare", "--mount", "sh", "-c", f'mount --bind "$0" {path} && exec "$@"', replacement]


def open_udp_socket(address):
    endpoint = socket.socket(type=socket.SOCK_DGRAM)
    endpoint.settimeout(TIMEOUT)
    endpoint.bind(address)
    return endpoint


def test_service_manager_gets_readiness_and_watchdog_notifications(cluster, office):
    forward, path = office.add_forward("echo.london"), cluster.directory / "notify"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.settimeout(TIMEOUT)
        manager.bind(str(path))
        office.write_config()
        office.process = subprocess.Popen(
            [VANTAGE, "run", "--config", office.config_path],
            env={"NOTIFY_SOCKET": str(path), "WATCHDOG_USEC": "300000"})
        assert manager.recv(100) == b"READY=1"
        assert is_listening(forward) and office.socket_path.exists()
        assert [manager.recv(100) for _ in range(3)] == [b"WATCHDOG=1"] * 3
        office.send_signal(signal.SIGTERM)
        wait_until(lambda: manager.recv(100) == b"STOPPING=1", "the daemon reports its end")


def test_sighup_that_the_parent_blocks_before_the_exec_reloads(office):
    office.start(["env", "--block-signal=HUP", "bash", "-c", 'kill -HUP $$ && exec "$@"', "bash"])
    office.wait_for_log("reloaded")


@pytest.mark.parametrize("is_read_later", [False, True])
def test_full_log_pipe_stops_neither_traffic_nor_the_exit(office, start_server, is_read_later):
    office.add_service("echo", start_server(echo))
    forward = office.add_forward("echo.london")
    office.write_config()
    read_end, write_end = os.pipe()
    os.write(write_end, b"\n" * fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ))
    office.process = subprocess.Popen([VANTAGE, "run", "--config", office.config_path],
                                      stderr=write_end)
    os.close(write_end)
    with open(read_end) as log:
        wait_until(lambda: office.run("status", expected_code=None).returncode == 0, "it answers")
        with vantage.Client(office.socket_path) as client:
            for _ in range(1000):
                client.call("reload", timeout=TIMEOUT)
        assert exchange(forward) == (b"ping", "eof")
        assert not is_read_later or any("because stderr was blocked" in line for line in log)
        assert office.stop() == 0


@requires_emulator
def test_dns_lookup_and_reload_survive_the_thread_limit(cluster, office, start_server):
    target, forward = start_server(echo), office.add_forward("echo.london")
    subprocess.run(["chown", "-R", str(NOBODY), office.state_directory], check=True)
    office.start([*replace_system_file(cluster, "/etc/resolv.conf", f"nameserver {cluster.host}\n"),
                  *AS_NOBODY])
    subprocess.run([*AS_NOBODY, "prlimit", f"--pid={office.process.pid}", "--nproc=1"], check=True)

    with open_udp_socket((cluster.host, 53)) as name_server:
        office.add_service("echo", ("echo.test", target[1]))
        office.add_listener("metrics")
        office.write_config()
        assert "cannot start a thread" in office.run("reload", expected_code=1).stderr
        # One query is for A records (type 1), and one for AAAA records.
        for query, source in [name_server.recvfrom(512) for _ in range(2)]:
            answer_count = int(query[-4:-2] == b"\0\1")
            answer = struct.pack(">3HIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(target[0])
            name_server.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, answer_count, 0, 0)
                               + query[12:] + answer * answer_count, source)
    assert exchange(forward) == (b"ping", "eof")


@requires_emulator
def test_reload_ends_a_download_at_the_thread_limit(cluster, office, home):
    share = add_share(office, cluster.directory / "share")
    write_build(share / "game")
    subprocess.run(["chown", "-R", str(NOBODY), office.state_directory], check=True)
    office.start(AS_NOBODY)
    home.start()
    download = Transfer("get", home, share, cluster.directory / "local")
    with download.start_paused(1_000_000, "--quiet"):
        subprocess.run([*AS_NOBODY, "prlimit", f"--pid={office.process.pid}", "--nproc=1"],
                       check=True)
        # Longer than the idle timeout of the server's threads.
        time.sleep(2)
        office.config["share"][0] |= {"allow": [], "allow_write": []}
        office.write_config()
        office.run("reload", expected_code=None)
        office.wait_for_log("operation=get")
        assert office.get_status()["ready"]


@requires_emulator
def test_udp_service_skips_addresses_that_refuse(cluster, office, home):
    target = cluster.allocate_address()
    office.add_service("desktop", ("desktop.test", target[1]), protocol="udp")
    forward = home.add_forward("desktop.london", protocol="udp")
    office.start(replace_system_file(cluster, "/etc/hosts", "".join(
        f"{address} desktop.test\n" for address in ("::1", "127.0.0.1", target[0]))))
    home.start()

    datagrams = [b"%d" % index for index in range(5)]
    with open_udp_socket((cluster.host, 0)) as client:
        with open_udp_socket(target) as server:
            for datagram in datagrams:
                client.sendto(datagram, forward)
            assert sorted(server.recv(100) for _ in datagrams) == datagrams
        client.sendto(b"refused", forward)
    for node in (office, home):
        node.wait_for_log("Connection refused")


@requires_emulator
@pytest.mark.parametrize("wildcard", ["0.0.0.0", "[::]"])
def test_udp_forward_replies_from_the_address_that_the_client_used(office, wildcard):
    office.add_service("desktop", ("127.0.0.1", 7), protocol="udp")
    office.add_forward("desktop.london", protocol="udp", allow_remote=True, listen=f"{wildcard}:9")
    office.start(["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"])
    program = """
import socket
server, client = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
server.bind(("127.0.0.1", 7))
client.connect(("127.0.0.2", 9))
client.send(b"ping")
server.sendto(*server.recvfrom(100))
assert client.recv(100) == b"ping"
"""
    subprocess.run(["nsenter", "--net", f"--target={office.process.pid}", sys.executable, "-c",
                    program], check=True, timeout=TIMEOUT)


@requires_emulator
@pytest.mark.parametrize("mode, expected_detail", [
    (0o755, 'not in the group "root"'), (0o750, 'not in the group "root"'), (0o700, "mode 0700")])
def test_doctor_names_the_group_that_the_user_lacks(cluster, office, mode, expected_detail):
    office.start()
    office.state_directory.chmod(mode)
    result = subprocess.run(
        [*AS_NOBODY, cluster.directory / "vantage", "doctor", "--config", office.config_path],
        capture_output=True, text=True, timeout=TIMEOUT)
    assert result.returncode == 1 and expected_detail in result.stdout
    assert "Start it" not in result.stdout and "certificate" not in result.stdout


def test_command_fails_if_its_output_is_lost(office):
    office.start()
    with open("/dev/full", "w") as full_device:
        result = subprocess.run([VANTAGE, "ca", "invite", "--config", office.config_path],
                                stdout=full_device, stderr=subprocess.PIPE, timeout=TIMEOUT)
    assert result.returncode == 1 and b"No space left on device" in result.stderr


@requires_emulator
def test_service_user_can_start_after_a_run_as_root(office):
    subprocess.run(["chown", "-R", str(NOBODY), office.state_directory], check=True)
    office.start()
    office.stop()
    result = office.run("run", wrapper=[*AS_NOBODY, "timeout", "2"], expected_code=None)
    assert result.returncode == 124, result.stderr
