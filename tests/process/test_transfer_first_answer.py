"""A fault between a transfer's request and the office's first answer."""

import contextlib
import signal
import time

import pytest
from background_transfers import start_commands
from cluster import wait_until
from disks import requires_fuse, run_file_server
from shares import add_share, read_texts, update_share, write_texts

pytestmark = requires_fuse


@pytest.fixture
def delay_first_answer(cluster, office, home, tmp_path):
    """Starts a command, whose request waits for the share's disk until the context ends."""
    share = add_share(office, tmp_path / "share")
    with run_file_server(write_texts(tmp_path / "export", {"a": "1"}), share,
                         "-o", "attr_timeout=0,entry_timeout=0") as server:
        cluster.start()
        wait_until(lambda: home.run("ls", "any:builds", expected_code=None).returncode == 0,
                   "the home knows the share")

        @contextlib.contextmanager
        def delay(*arguments):
            server.send_signal(signal.SIGSTOP)
            with start_commands(home, [list(arguments)]) as [process]:
                wait_until(lambda: home.name in office.run("transfers").stdout,
                           "the request has arrived")
                yield server
                server.send_signal(signal.SIGCONT)
                assert process.wait(60) == 0

        yield delay
        office.stop(signal.SIGKILL)


def test_get_waits_for_a_paused_office(office, delay_first_answer, tmp_path):
    with delay_first_answer("get", "london:builds/a", tmp_path / "copy"):
        office.send_signal(signal.SIGSTOP)
        time.sleep(15)
        office.send_signal(signal.SIGCONT)
    assert (tmp_path / "copy").read_text() == "1"


def test_get_waits_for_a_restart_of_the_office(office, delay_first_answer, tmp_path):
    with delay_first_answer("get", "london:builds/a", tmp_path / "copy") as server:
        office.send_signal(signal.SIGTERM)
        time.sleep(8)
        server.send_signal(signal.SIGCONT)
        office.process.wait()
        office.start()
    assert (tmp_path / "copy").read_text() == "1"


def test_get_waits_for_a_restart_of_its_own_daemon(home, delay_first_answer, tmp_path):
    with delay_first_answer("get", "london:builds/a", tmp_path / "copy"):
        home.stop(signal.SIGKILL)
        home.start()
    assert (tmp_path / "copy").read_text() == "1"


def test_put_is_repeated_after_a_reload_that_still_allows_it(office, delay_first_answer, tmp_path):
    source = write_texts(tmp_path / "source", {"b": "2"})
    with delay_first_answer("put", source / "b", "london:builds/b"):
        update_share(office, allow=["node:london"])
    assert read_texts(tmp_path / "export") == {"a": "1", "b": "2"}
