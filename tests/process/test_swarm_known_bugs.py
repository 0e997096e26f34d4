"""The readers of a swarm whose origin stalls."""

import contextlib
import json
import os
import signal
import subprocess
import time

import pytest
from background_transfers import (count_started_files, start_commands, wait_for_success,
                                  wait_until_serving)
from cluster import TIMEOUT, wait_until
from disks import requires_fuse, run_file_server
from shares import add_share, update_share, write_random_file
from tracing import attach_tracer, requires_strace

pytestmark = requires_fuse


@pytest.fixture
def file_server(office, tmp_path):
    """Serves the office's share, with a build that is large enough for a swarm."""
    write_random_file(tmp_path / "export/game/data", 6_000_000)
    share = add_share(office, tmp_path / "share", allow=["*"], allow_write=[])
    with run_file_server(tmp_path / "export", share,
                         "-o", "attr_timeout=0,entry_timeout=0,direct_io") as process:
        yield process


@contextlib.contextmanager
def stall_readers(copies, file_server):
    """Stalls a `get any:` of each node. Yields a function that waits for their success."""
    wait_until(lambda: all(reader.run("ls", "any:builds", expected_code=None).returncode == 0
                           for reader in copies), "the readers know the share")
    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(start_commands(reader, [
            ["get", "--max-rate-mbit=8", "any:builds/game", copy / "game"]]))[0]
            for reader, copy in copies.items()]
        wait_until(lambda: all(process.poll() is not None or count_started_files(copy)
                               for process, copy in zip(processes, copies.values())),
                   "the gets have begun")
        if any(process.returncode is not None for process in processes):
            pytest.skip("a get has ended before the stall, as on a busy host")
        file_server.send_signal(signal.SIGSTOP)

        def wait_for_readers(timeout_s: float) -> None:
            deadline = time.monotonic() + timeout_s
            for process in processes:
                assert wait_for_success(process, deadline - time.monotonic()), (
                    f"a get has not succeeded {timeout_s} s after another office allowed it")
        yield wait_for_readers


def test_several_readers_leave_an_office_whose_share_stalls(cluster, office, file_server, tmp_path):
    paris = cluster.add_node("paris", "office")
    subprocess.run(["cp", "-a", tmp_path / "export", tmp_path / "paris"], check=True)
    # The gets begin at london, because paris denies them until the stall.
    add_share(paris, tmp_path / "paris", allow=["node:london"], allow_write=[])
    copies = {cluster.add_node(f"reader-{index}"): tmp_path / f"copy-{index}" for index in range(3)}
    cluster.start()
    with stall_readers(copies, file_server) as wait_for_readers:
        update_share(paris, allow=["*"])
        wait_for_readers(25)


@requires_strace
def test_reader_uses_peers_after_its_origin_was_late(cluster, office, home, file_server, tmp_path):
    reader = cluster.add_node("reader")
    cluster.start()
    home.run("get", "london:builds/game", tmp_path / "first-copy")
    wait_until_serving(home)
    file_server.send_signal(signal.SIGSTOP)
    with start_commands(reader, [["get", "--json", "--max-rate-mbit=12", "london:builds/game",
                                  tmp_path / "copy"]]) as [process]:
        wait_until(lambda: "reader" in office.run("transfers").stdout, "the get has arrived")
        # A stopped tracer without --follow-forks blocks only the event loop's thread.
        with attach_tracer(office, ["strace", f"--output={os.devnull}"]) as tracer:
            tracer.send_signal(signal.SIGSTOP)
            file_server.send_signal(signal.SIGCONT)
            time.sleep(4)
        summary = json.loads(process.communicate(timeout=TIMEOUT)[0])
    assert summary["peer_bytes"] > 0, summary


@pytest.mark.parametrize("reader_count", [1, 3])
def test_readers_leave_for_an_office_that_shares_only_after_the_stall(cluster, file_server,
                                                                      tmp_path, reader_count):
    paris = cluster.add_node("paris", "office")
    subprocess.run(["cp", "-a", tmp_path / "export", tmp_path / "paris"], check=True)
    copies = {cluster.add_node(f"reader-{index}"): tmp_path / f"copy-{index}"
              for index in range(reader_count)}
    cluster.start()
    with stall_readers(copies, file_server) as wait_for_readers:
        # By then the readers know of the stall.
        time.sleep(11)
        add_share(paris, tmp_path / "paris", allow=["*"], allow_write=[])
        paris.reload()
        # Without another office, a stream waits for 30 s, and a swarm for 2 minutes.
        wait_for_readers(22 if reader_count == 1 else 60)
