"""`vantage nc`, alone and as the ProxyCommand of ssh, rsync and git."""

import contextlib
import os
import queue
import random
import shlex
import signal
import socket
import subprocess
import threading
import time

import pytest
import vantage
from cluster import TIMEOUT, VANTAGE, connect, wait_until
from servers import (
    abort,
    echo,
    get_unacknowledged_size,
    receive_exactly,
    receive_until_end,
    send_forever,
)
from shares import FAKETIME_LIBRARY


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


def test_failure_after_the_end_of_the_download_is_reported(start_nc, home):
    process = start_nc(lambda connection: (connection.shutdown(socket.SHUT_WR),
                                           receive_until_end(connection)))
    assert process.stdout.read() == b""
    thread_count = len(os.listdir(f"/proc/{process.pid}/task"))
    home.stop(signal.SIGKILL)
    wait_until(lambda: len(os.listdir(f"/proc/{process.pid}/task")) < thread_count,
               "the I/O thread has seen the failure")
    process.stdin.close()
    assert process.wait(TIMEOUT) == 1


def test_refusal_and_bad_usage_have_their_exit_codes(cluster, home):
    cluster.start()
    assert "unknown_service" in home.run("nc", "none.london", input="", expected_code=1).stderr
    assert "SERVICE.NODE" in home.run("nc", "london", input="", expected_code=2).stderr


@pytest.mark.parametrize("request_size", [4_000_000, 100_000_000])
def test_parent_that_writes_first_gets_the_reply_of_a_peer_that_stops_reading(start_nc,
                                                                              request_size):
    reply = random.randbytes(200_000)

    def reply_without_reading(connection):
        connection.sendall(reply)
        connection.shutdown(socket.SHUT_WR)
        wait_until(lambda: get_unacknowledged_size(connection) == 0, "the reply has left")

    def write_request():
        with contextlib.suppress(BrokenPipeError):
            os.write(process.stdin.fileno(), bytes(request_size))

    process = start_nc(reply_without_reading)
    writer = threading.Thread(target=write_request, daemon=True)
    writer.start()
    writer.join(TIMEOUT)
    assert not writer.is_alive()
    assert process.stdout.read() == reply
    assert process.wait(TIMEOUT) == 1


@pytest.fixture
def run_nc_script(cluster, office, home, start_server):
    """Runs a shell script, in which "$@" is `vantage nc` to a server that replies "hello world"."""
    office.add_service("test", start_server(
        lambda connection: (receive_until_end(connection), connection.sendall(b"hello world\n"))))
    cluster.start()
    return lambda script, **options: subprocess.run(
        ["sh", "-c", script, "sh", VANTAGE, "nc", "test.london", "--config", home.config_path],
        stderr=subprocess.PIPE, timeout=TIMEOUT, **options)


@pytest.mark.parametrize("redirection", ["</dev/null", ""])
def test_caller_can_still_write_to_a_shared_stdout_socket(run_nc_script, redirection):
    local_end, script_end = socket.socketpair()
    with local_end, script_end:
        local_end.shutdown(socket.SHUT_WR)
        run_nc_script(f'"$@" {redirection} && echo done', stdin=script_end, stdout=script_end)
        script_end.close()
        assert receive_until_end(local_end) == (b"hello world\ndone\n", "eof")


def test_duplex_socket_gets_the_end_of_the_download_during_the_upload(cluster, office, home):
    cluster.start()
    local_end, nc_end = socket.socketpair()
    local_end.settimeout(TIMEOUT)
    with vantage.Client(office.socket_path) as client, client.listen("test", ["*"]) as listener, \
            subprocess.Popen([VANTAGE, "nc", "test.london", "--config", home.config_path],
                             stdin=nc_end, stdout=nc_end), \
            local_end, nc_end, listener.accept(TIMEOUT) as stream:
        stream.shutdown_write()
        assert local_end.recv(1) == b""
        local_end.sendall(b"upload")
        assert stream.read(timeout=TIMEOUT) == b"upload"


def test_fallback_after_a_refusal_sends_all_of_an_input_file(cluster, office, home, start_server):
    office.add_service("test", start_server(echo))
    cluster.start()
    path = cluster.directory / "request"
    path.write_text("header" + "x" * 1_000_000)
    with path.open("rb", buffering=0) as file:
        file.seek(len("header"))
        home.run("nc", "none.london", stdin=file, expected_code=1)
        assert len(home.run("nc", "test.london", stdin=file).stdout) == 1_000_000


def test_closed_stdin_is_empty(run_nc_script):
    result = run_nc_script('exec "$@" <&-', stdout=subprocess.PIPE)
    assert (result.returncode, result.stdout) == (0, b"hello world\n")


def test_closed_stdout_is_an_error_and_never_the_daemons_socket(run_nc_script):
    result = run_nc_script('exec "$@" <&- >&-')
    assert result.returncode == 1 and b"write stdout" in result.stderr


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


# Lets a write to stdout take the socket's error, and stdin's reader act before the writer does.
DELAY_LIBRARY_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>
extern "C" ssize_t read(int descriptor, void* data, size_t size) {
  if (descriptor == 0) sleep(1);
  return syscall(SYS_read, descriptor, data, size);
}
extern "C" ssize_t write(int descriptor, const void* data, size_t size) {
  const ssize_t result = syscall(SYS_write, descriptor, data, size);
  if (descriptor == 1 && result < 0) sleep(2);
  return result;
}
"""


def test_reset_of_a_duplex_socket_is_no_clean_end(cluster, office, home, tmp_path):
    library = tmp_path / "delay.so"
    subprocess.run(["c++", "-shared", "-fPIC", "-xc++", "-o", library, "-"],
                   input=DELAY_LIBRARY_SOURCE, text=True, check=True)
    office.config["service"] = [{"name": "sync", "allow": ["*"]}]
    cluster.start()
    with vantage.Client(office.socket_path) as client, \
            socket.create_server(cluster.allocate_address()) as inetd:
        listener = client.listen("sync")
        connection = socket.create_connection(inetd.getsockname())
        with inetd.accept()[0] as accepted:
            process = subprocess.Popen(
                [VANTAGE, "nc", "sync.london", "--config", home.config_path], stdin=accepted,
                stdout=accepted, env=os.environ | {"LD_PRELOAD": str(library)})
        with listener.accept(TIMEOUT) as stream:
            abort(connection)
            with pytest.raises(vantage.VantageError, match="reset"):
                stream.write(b"reply")
                stream.read(timeout=TIMEOUT)
        assert process.wait(TIMEOUT) == 1


@pytest.mark.parametrize("ending, wrapper", [
    ("close", []), ("abort", []), ("kill", []), ("abort", ["sh", "-c", '"$@" || exit', "sh"]),
    ("abort", ["sh", "-c", '"$@" || "$1" nc none.london "$4" "$5" || exit', "sh"])])
def test_tcp_stdout_ends_cleanly_only_if_the_download_does(cluster, office, home, start_server,
                                                           ending, wrapper):
    reply, may_end = random.randbytes(300_000), threading.Event()

    def send_reply(connection):
        connection.sendall(reply)
        wait_until(lambda: get_unacknowledged_size(connection) == 0, "the reply has left")
        if ending == "abort":
            abort(connection)
        elif ending == "kill":
            may_end.wait(TIMEOUT)

    office.add_service("test", start_server(send_reply))
    cluster.start()
    with socket.create_server(cluster.allocate_address()) as inetd, \
            connect(inetd.getsockname()) as connection:
        with inetd.accept()[0] as accepted:
            process = subprocess.Popen(
                [*wrapper, VANTAGE, "nc", "test.london", "--config", home.config_path],
                stdin=accepted, stdout=accepted)
        # The end of the reply is still in nc's socket when the download ends.
        time.sleep(1)
        assert receive_exactly(connection, len(reply)) == reply
        if ending == "kill":
            process.kill()
        assert receive_until_end(connection) == (b"", "eof" if ending == "close" else "reset")
    may_end.set()
    assert (process.wait(TIMEOUT) == 0) == (ending == "close")


@pytest.mark.parametrize("script", [
    '"$1" nc none.london "$4" "$5" </dev/null || echo hello world',
    'sleep 2 | timeout --signal=KILL 1 "$@" || "$@" </dev/null'])
def test_caller_can_still_end_a_tcp_stdout_cleanly_after_a_failure(cluster, run_nc_script, script):
    with socket.create_server(cluster.allocate_address()) as inetd, \
            connect(inetd.getsockname()) as connection:
        with inetd.accept()[0] as accepted:
            run_nc_script(script, stdout=accepted, check=True)
        assert receive_until_end(connection) == (b"hello world\n", "eof")


@contextlib.contextmanager
def start_inetd_nc(cluster, home, wrapper=()):
    """Yields a TCP connection, and the nc process whose stdin and stdout are its other end."""
    with socket.create_server(cluster.allocate_address()) as inetd, \
            connect(inetd.getsockname()) as connection:
        with inetd.accept()[0] as accepted:
            process = subprocess.Popen(
                [*wrapper, VANTAGE, "nc", "test.london", "--config", home.config_path],
                stdin=accepted, stdout=accepted)
        yield connection, process


def test_failed_download_stops_waiting_for_a_client_that_only_writes(cluster, office, home,
                                                                     start_server):
    def send_partial_reply(connection):
        connection.sendall(bytes(300_000))
        wait_until(lambda: get_unacknowledged_size(connection) == 0, "the reply has left")
        abort(connection)

    office.add_service("test", start_server(send_partial_reply))
    cluster.start()
    # The timeout of 60 s takes 2 s.
    wrapper = ["env", f"LD_PRELOAD={FAKETIME_LIBRARY}", "FAKETIME=+0 x30"]
    with start_inetd_nc(cluster, home, wrapper) as (connection, process):
        with pytest.raises(ConnectionError):
            wait_until(lambda: connection.sendall(b"x"), "nc resets the connection")
    assert process.wait(TIMEOUT) == 1


def test_tcp_client_that_still_uploads_gets_a_complete_reply(cluster, office, home):
    reply = random.randbytes(300_000)
    cluster.start()
    with vantage.Client(office.socket_path) as client, client.listen("test", ["*"]) as listener, \
            start_inetd_nc(cluster, home) as (connection, process):
        with listener.accept(TIMEOUT) as stream:
            stream.write(reply, TIMEOUT)
        for _ in range(50):
            connection.sendall(b"x")
            time.sleep(0.02)
        assert receive_exactly(connection, len(reply)) == reply
    process.wait(TIMEOUT)


@pytest.mark.parametrize("script, expected", [
    ('exec "$@"', (b"", "reset")), ('"$@" || exit', (b"", "reset")),
    ('"$@" --reset-on-error </dev/null || exit', (b"", "reset")),
    ('"$@" --no-reset-on-error || ! echo fallback', (b"fallback\n", "eof"))])
def test_refusal_resets_a_tcp_stdout_unless_the_caller_replies(cluster, office, home, script,
                                                               expected):
    cluster.start()
    with socket.create_server(cluster.allocate_address()) as inetd, \
            connect(inetd.getsockname()) as connection:
        with inetd.accept()[0] as accepted:
            result = subprocess.run(["sh", "-c", script, "sh", VANTAGE, "nc", "none.london",
                                     "--config", home.config_path],
                                    stdin=accepted, stdout=accepted, timeout=TIMEOUT)
        assert result.returncode == 1
        assert receive_until_end(connection) == expected
