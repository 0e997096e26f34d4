"""`vantage nc`, alone and as the ProxyCommand of ssh, rsync and git."""

import contextlib
import os
import queue
import random
import shlex
import signal
import socket
import subprocess

import pytest
from cluster import TIMEOUT, VANTAGE
from servers import echo, receive_until_end, send_forever


@pytest.fixture
def start_nc(cluster, office, home, start_server):
    """Starts the mesh with a service that runs a handler, and `vantage nc` to it."""
    with contextlib.ExitStack() as stack:
        def start(handler):
            office.add_service("test", start_server(handler))
            cluster.start()
            process = stack.enter_context(subprocess.Popen(
                [VANTAGE, "nc", "test.london", "--config", home.config_path],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
            stack.callback(process.kill)
            return process
        yield start


@pytest.fixture
def ssh_command(cluster, office, home, ssh_server):
    office.add_service("ssh", ssh_server.address)
    cluster.start()
    return ["ssh", *ssh_server.client_options,
            f"-oProxyCommand={VANTAGE} nc --config {home.config_path} %h"]


def test_both_directions_carry_every_byte(start_nc):
    data = random.randbytes(5_000_000)
    process = start_nc(echo)
    assert process.communicate(data, TIMEOUT) == (data, b"")
    assert process.returncode == 0


def test_upload_continues_after_the_end_of_the_download(start_nc):
    uploads = queue.Queue()

    def reply_first(connection):
        connection.sendall(b"reply")
        connection.shutdown(socket.SHUT_WR)
        uploads.put(receive_until_end(connection))

    process = start_nc(reply_first)
    assert process.stdout.read() == b"reply"
    process.stdin.write(b"upload")
    process.stdin.close()
    assert process.wait(TIMEOUT) == 0
    assert uploads.get(timeout=TIMEOUT) == (b"upload", "eof")


def test_killed_client_is_a_reset_at_the_peer(start_nc):
    endings = queue.Queue()

    def record_ending(connection):
        connection.sendall(b"ready")
        endings.put(receive_until_end(connection)[1])

    process = start_nc(record_ending)
    assert process.stdout.read(5) == b"ready"
    process.kill()
    assert endings.get(timeout=TIMEOUT) == "reset"


def test_killed_daemon_is_a_failure_although_stdin_stays_open(start_nc, home):
    process = start_nc(send_forever)
    assert process.stdout.read(1)
    home.stop(signal.SIGKILL)
    process.stdout.read()
    assert process.wait(TIMEOUT) == 1
    assert b"reset: the connection to the local daemon was lost" in process.stderr.read()


def test_refusal_and_bad_usage_have_their_exit_codes(cluster, home):
    cluster.start()
    assert "unknown_service" in home.run("nc", "none.london", input="", expected_code=1).stderr
    assert "SERVICE.NODE" in home.run("nc", "london", input="", expected_code=2).stderr


def test_ssh_runs_a_command(ssh_command):
    data = random.randbytes(1_000_000)
    result = subprocess.run([*ssh_command, "ssh.london", "cat; exit 7"], input=data,
                            capture_output=True, timeout=TIMEOUT)
    assert (result.returncode, result.stdout) == (7, data)


def test_rsync_copies_a_file(ssh_command, tmp_path):
    data = random.randbytes(5_000_000)
    (tmp_path / "source").write_bytes(data)
    subprocess.run(["rsync", "--rsh", shlex.join(ssh_command), f"ssh.london:{tmp_path}/source",
                    tmp_path / "copy"], check=True, timeout=TIMEOUT)
    assert (tmp_path / "copy").read_bytes() == data


def test_git_pushes_and_clones(ssh_command, tmp_path):
    def run_git(*arguments):
        subprocess.run(
            ["git", "-c", "user.name=Test", "-c", "user.email=test@example.com", *arguments],
            cwd=tmp_path, check=True, timeout=TIMEOUT,
            env=os.environ | {"GIT_SSH_COMMAND": shlex.join(ssh_command),
                              "GIT_CONFIG_GLOBAL": os.devnull})

    data = random.randbytes(1_000_000)
    remote = f"ssh.london:{tmp_path}/remote.git"
    run_git("init", "--bare", "--initial-branch=main", "remote.git")
    run_git("init", "local")
    (tmp_path / "local/asset").write_bytes(data)
    run_git("-C", "local", "add", "asset")
    run_git("-C", "local", "commit", "--message=Add an asset")
    run_git("-C", "local", "push", remote, "HEAD:refs/heads/main")
    run_git("clone", remote, "clone")
    assert (tmp_path / "clone/asset").read_bytes() == data
