"""Setting a wall clock changes neither the order of commands nor that of commits."""

import signal
import time
from pathlib import Path

import pytest
from cluster import wait_until
from known_bugs import check_promise, mark_known_bug
from shares import RESERVED_PREFIX, Transfer, add_share, make_clock_wrapper, read_texts, write_texts
from sources import write_sparse_file
from test_transfer_age import MAX_MESSAGE_DELAY_S


class Clock:
    """The wall clock of the processes that use `wrapper`. Change times keep the kernel's clock."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self.set_offset(0)
        self.wrapper = [word for word in make_clock_wrapper("+0") if word != "FAKETIME=+0"]
        self.wrapper += [f"FAKETIME_TIMESTAMP_FILE={path}", "FAKETIME_NO_CACHE=1"]

    def set_offset(self, offset_s: int) -> None:
        self._path.with_suffix(".new").write_text(f"{offset_s:+d}")
        self._path.with_suffix(".new").replace(self._path)


@pytest.fixture
def clock(tmp_path: Path) -> Clock:
    return Clock(tmp_path / "clock")


@pytest.fixture
def stepped_upload(office, home, clock, tmp_path):
    """An upload to an office that uses `clock`."""
    share = write_texts(add_share(office, tmp_path / "share"), {"game/asset": "old"})
    office.start(clock.wrapper)
    home.start()
    return Transfer("put", home, share, tmp_path / "upload")


@pytest.mark.parametrize("is_restored", [False, True])
def test_get_does_not_replace_a_later_one_that_read_an_earlier_clock(home, share, clock, tmp_path,
                                                                     is_restored):
    write_texts(share, {"earlier/asset": "earlier", "later/asset": "later"})
    blocker = write_sparse_file(share / "earlier/zeros")
    copy = write_texts(tmp_path / "copy", {"asset": "old"})
    download = Transfer("get", home, share, tmp_path, clock.wrapper)
    with download.start_paused(0, "--quiet", paths=["earlier", "copy"]) as earlier:
        earlier.remove_limit()
        wait_until(lambda: list(copy.glob(f"{RESERVED_PREFIX}*/changes")), "the get is registered")
        earlier.process.send_signal(signal.SIGSTOP)
        earlier.disconnect()
        blocker.unlink()
        time.sleep(1 + MAX_MESSAGE_DELAY_S)
        clock.set_offset(-600)
        download.run("later", "copy")
        clock.set_offset(0 if is_restored else -600)
        earlier.process.send_signal(signal.SIGCONT)
        earlier.assert_conflict(copy)
    assert read_texts(copy) == {"asset": "later"}


@pytest.mark.parametrize("step_s", [-600, 600])
def test_delayed_put_does_not_replace_a_commit_from_before_a_step(stepped_upload, clock, step_s):
    write_texts(stepped_upload.source_directory, {"game/asset": "earlier", "later/asset": "later"})
    with stepped_upload.start_paused(0, "--quiet") as command:
        command.wait_for_connection()
        time.sleep(MAX_MESSAGE_DELAY_S)
        stepped_upload.run("later")
        clock.set_offset(step_s)
        command.assert_conflict(stepped_upload.destination)
    stepped_upload.run()
    assert read_texts(stepped_upload.destination) == {"asset": "earlier"}


@pytest.mark.parametrize("step_s", [0, *(
    pytest.param(step_s, marks=mark_known_bug("T23: a step of the clock hides an edit",
                                              is_deterministic=False))
    for step_s in (-600, 600))])
def test_delayed_put_does_not_replace_an_edit_from_before_a_step(stepped_upload, clock, step_s):
    write_texts(stepped_upload.source, {"asset": "uploaded"})
    with stepped_upload.start_paused(0, "--quiet") as command:
        command.wait_for_connection()
        time.sleep(1 + MAX_MESSAGE_DELAY_S)
        write_texts(stepped_upload.destination, {"asset": "edited"})
        clock.set_offset(step_s)
        stderr = command.finish(expected_code=None)[1]
    if command.process.returncode == 0:
        [commit] = stepped_upload.list_commits()
        assert read_texts(stepped_upload.get_before(commit["id"])) == {"asset": "edited"}
    check_promise(command.process.returncode != 0, "the put has replaced the edited file")
    assert "conflict: " in stderr
    assert read_texts(stepped_upload.destination) == {"asset": "edited"}


def test_history_is_newest_first_after_a_backward_step(stepped_upload, clock):
    commit_ids = []
    for index in range(3):
        clock.set_offset(-600 * index)
        write_texts(stepped_upload.source, {"asset": str(index)})
        commit_ids.insert(0, stepped_upload.run(options=["--force"])["commit_id"])
    assert [commit["id"] for commit in stepped_upload.list_commits()] == commit_ids
