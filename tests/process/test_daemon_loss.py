"""A library's client whose daemon stops, and whose process forks or gets signals."""

import re
import signal
import subprocess
import sys

import pytest
import vantage
from cluster import REPOSITORY, TIMEOUT, wait_until

FORKING_SERVER = """
import asyncio, os, sys, time, vantage
from vantage import _asyncio

def connect_and_fork(path, connect=_asyncio.connect_to_daemon):
    connection = connect(path)
    if os.fork() == 0:
        sys.stdin.read()
        os._exit(0)
    return connection

async def serve():
    _asyncio.connect_to_daemon = connect_and_fork
    client = await vantage.AsyncClient.open(sys.argv[1])
    await client.listen("notes", ["*"])
    os._exit(0)

asyncio.run(serve())
"""


def test_close_fails_once_the_daemon_has_gone(cluster, office, home):
    cluster.start()
    with (vantage.Client(office.socket_path) as server, server.listen("notes", ["*"]) as listener,
          vantage.Client(home.socket_path) as client):
        answered, unanswered = (client.connect("notes.london", b"a") for _ in range(2))
        listener.accept(TIMEOUT).close()
        assert answered.read(timeout=TIMEOUT) == b""
        home.stop(signal.SIGKILL)
        answered.close()
        with pytest.raises(vantage.VantageError, match="lost before the close"):
            unanswered.close()


def test_close_of_a_reply_fails_once_the_daemon_has_gone(cluster, office, home):
    cluster.start()
    with (vantage.Client(office.socket_path) as server, server.listen("notes", ["*"]) as listener,
          vantage.Client(home.socket_path) as client, client.connect("notes.london") as request):
        request.shutdown_write()
        reply = listener.accept(TIMEOUT)
        assert reply.read(timeout=TIMEOUT) == b""
        reply.write(b"reply")
        office.stop(signal.SIGKILL)
        with pytest.raises(vantage.VantageError, match="lost before the close"):
            reply.close()


def test_stop_counts_the_closed_messages_that_it_has_not_read_yet(cluster, office, home):
    message_count = 200
    cluster.start()
    office.stop()
    home.send_signal(signal.SIGTERM)
    home.send_signal(signal.SIGSTOP)
    closed_count = 0
    for _ in range(message_count):
        try:
            with vantage.Client(home.socket_path) as client:
                client.connect("notes.london", b"a").close()
            closed_count += 1
        except vantage.VantageError:
            break
    home.send_signal(signal.SIGINT)
    assert home.stop(signal.SIGCONT) == 0
    counts = re.findall(r"warning: .*stream to.*\((?:count=(\d+), )?total", home.read_log())
    assert sum(int(count or 1) for count in counts) == closed_count


def test_child_that_forks_during_an_open_keeps_no_socket(cluster, office):
    cluster.start()
    with subprocess.Popen([sys.executable, "-c", FORKING_SERVER, office.socket_path],
                          stdin=subprocess.PIPE, cwd=REPOSITORY / "clients/python") as process:
        assert process.wait(TIMEOUT) == 0
        wait_until(lambda: "notes" not in office.run("services").stdout, "the listener ends")


def test_threads_of_the_library_take_no_signal(cluster, office):
    cluster.start()
    with vantage.Client(office.socket_path) as client:
        connection = client._connection
        for thread in (connection.worker.thread, connection.daemon_socket.thread):
            with open(f"/proc/self/task/{thread.native_id}/status") as status:
                mask = int(re.search(r"SigBlk:\s+(\w+)", status.read())[1], 16)
            assert mask & (1 << (signal.SIGTERM - 1))
