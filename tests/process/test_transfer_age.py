"""The default precondition covers the whole time since a command's start, and no more."""

import contextlib
import signal
import subprocess
import time

import pytest
import vantage
from cluster import TIMEOUT, VANTAGE
from shares import (CACHEABLE_AGE_S, FAKETIME_LIBRARY, LARGE_SIZE, PROGRESS_TIMEOUT_S, Transfer,
                    list_paths, read_texts, restart_node, update_share, write_random_file,
                    write_texts)
from sources import move_symlink

# A server learns a command's start only to within the delay of a message, even on a loaded machine.
MAX_MESSAGE_DELAY_S = 1


@contextlib.contextmanager
def start_waiting(home, transfer, *arguments):
    """Yields a function that returns the stderr of a command that waits for another transfer."""
    with subprocess.Popen([VANTAGE, *transfer.get_arguments(*arguments), "--delete", "--config",
                           home.config_path], text=True, stdout=subprocess.DEVNULL,
                          stderr=subprocess.PIPE) as process:
        try:
            assert any("another transfer is writing" in line for line in process.stderr)
            yield lambda: process.communicate(timeout=TIMEOUT)[1]
        finally:
            process.kill()


@pytest.mark.parametrize("path", ["scene", "note", "assets/kept", "assets/note"])
def test_edit_during_the_wait_for_another_transfer_is_a_conflict(home, transfer, path):
    write_texts(transfer.destination, {"scene": "old", "assets/kept": "old"})
    write_random_file(transfer.source / "assets/large", LARGE_SIZE)
    write_texts(transfer.source_directory / "later", {"scene": "later", "assets/kept": "later"})
    with transfer.start_staging(paths=["game/assets"] * 2) as command, \
            start_waiting(home, transfer, "later") as finish:
        write_texts(transfer.destination, {path: "edit"})
        command.finish()
        assert "conflict: " in finish()
    assert read_texts(transfer.destination)[path] == "edit"


def test_waiting_transfer_replaces_every_kind_of_change_of_its_predecessor(transfer):
    write_texts(transfer.destination, {"deleted/file": "old", "replaced": "old", "touched": "same",
                                       "directory/file": "old"})
    write_texts(transfer.source, {"replaced": "new", "touched": "same", "created/file": "new",
                                  "directory": "new"})
    (transfer.source / "symlink").symlink_to("replaced")
    write_random_file(transfer.source / "large", LARGE_SIZE)
    texts = dict.fromkeys(["deleted/file", "replaced", "touched", "directory/file"], "later")
    write_texts(transfer.source_directory / "later", texts)
    with transfer.start_staging("--delete") as command, \
            transfer.start_waiting("later", options=["--delete"]):
        command.finish()
    assert read_texts(transfer.destination) == texts
    assert "symlink" not in list_paths(transfer.destination)


@pytest.mark.parametrize("change", ["put", "edit", "moved_directory"])
def test_change_before_a_delayed_put_arrives_is_a_conflict(upload, change):
    write_texts(upload.source, {"asset": "earlier"})
    write_texts(upload.destination, {"asset": "old"})
    write_texts(upload.source_directory, {"later/asset": "later"})
    moved_directory = write_texts(upload.destination_directory / "work", {"scene": "work"})
    with upload.start_paused(0, "--quiet", "--delete") as command:
        command.wait_for_connection()
        time.sleep(MAX_MESSAGE_DELAY_S)
        if change == "put":
            upload.run("later")
        elif change == "edit":
            write_texts(upload.destination, {"asset": "edit"})
        else:
            moved_directory.rename(upload.destination / "work")
        command.assert_conflict(upload.destination)


def test_edit_just_after_the_start_of_a_put_that_is_suspended_for_a_day_is_a_conflict(
        office, home, share, tmp_path):
    # The clocks advance by a day, whereas change times remain those of the kernel.
    wrapper = ["env", f"LD_PRELOAD={FAKETIME_LIBRARY}", "NO_FAKE_STAT=1"]
    office.stop()
    office.start([*wrapper, "FAKETIME=+1d", "FAKETIME_DONT_FAKE_MONOTONIC=1"])
    offset_path = write_texts(tmp_path, {"offset": "+0"}) / "offset"
    upload = Transfer("put", home, share, tmp_path / "upload", [
        *wrapper, f"FAKETIME_TIMESTAMP_FILE={offset_path}", "FAKETIME_NO_CACHE=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=0"])
    write_texts(upload.source, {"asset": "earlier"})
    write_texts(upload.destination, {"asset": "old"})
    with upload.start_paused(0, "--quiet", "--retry-timeout=100000") as command:
        command.wait_for_connection()
        time.sleep(MAX_MESSAGE_DELAY_S)
        write_texts(upload.destination, {"asset": "edit"})
        (write_texts(tmp_path, {"new_offset": "+1d"}) / "new_offset").rename(offset_path)
        command.assert_conflict(upload.destination)


def test_delayed_put_waits_for_a_later_one_but_does_not_replace_its_file(upload):
    write_texts(upload.source_directory, {"earlier/asset": "earlier"})
    write_random_file(upload.source / "asset", LARGE_SIZE)
    with upload.start_paused(0, paths=["earlier"]) as earlier:
        earlier.wait_for_connection()
        time.sleep(1 + MAX_MESSAGE_DELAY_S)
        with upload.start_staging() as later:
            earlier.remove_limit()
            assert any("another transfer is writing" in line for line in earlier.process.stderr)
            later.finish()
        assert "conflict: " in earlier.finish(expected_code=1)[1]
    assert read_texts(upload.destination) == read_texts(upload.source)


def test_put_that_waits_for_a_delayed_earlier_one_replaces_its_file(upload):
    write_random_file(upload.source / "asset", LARGE_SIZE)
    write_texts(upload.source_directory, {"later/asset": "later"})
    with upload.start_paused(0, "--quiet") as earlier:
        earlier.wait_for_connection()
        with upload.start_paused(0, paths=["later"]) as later:
            later.wait_for_connection()
            time.sleep(1 + MAX_MESSAGE_DELAY_S)
            earlier.advance(1_000_000)
            later.remove_limit()
            assert any("another transfer is writing" in line for line in later.process.stderr)
            earlier.finish()
            later.finish()
    assert read_texts(upload.destination) == {"asset": "later"}


def test_edit_while_a_get_is_suspended_before_its_observation_is_a_conflict(download):
    write_texts(download.source, {"asset": "source"})
    write_texts(download.destination, {"asset": "old"})
    with download.start_paused(0, "--quiet") as command:
        command.wait_for_connection()
        command.process.send_signal(signal.SIGSTOP)
        time.sleep(CACHEABLE_AGE_S)
        write_texts(download.destination, {"asset": "edit"})
        command.process.send_signal(signal.SIGCONT)
        command.assert_conflict(download.destination)


def test_long_refused_put_replaces_an_unchanged_file(home, upload):
    write_texts(upload.source, {"asset": "new"})
    write_texts(upload.destination, {"asset": "old"})
    home.config["limits"] = {"max_streams": 1}
    home.reload()
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(vantage.Client(home.socket_path))
        with client.connect("vantage-share.london"):
            command = stack.enter_context(upload.start_paused(0))
            command.remove_limit()
            assert any("will resume: overloaded" in line for line in command.process.stderr)
            time.sleep(PROGRESS_TIMEOUT_S + 1)
        command.finish()
    upload.assert_copied()


def test_sequential_commands_never_conflict(office, share, transfer):
    update_share(office, allow=["*"], allow_write=["*"])
    local = Transfer(transfer.operation, office, share, share.with_name("local"))
    for index in range(20):
        write_texts(transfer.source_directory / str(index), {"asset": str(index), f"{index}/a": ""})
    for index in range(20):
        (transfer, local)[index % 2].run(str(index), options=["--delete"])
        write_texts(transfer.destination, {"note": "written just before the next command"})


def test_resumed_put_still_accepts_a_rewrite_with_equal_content(office, upload):
    write_random_file(upload.source / "large", LARGE_SIZE)
    write_texts(upload.source, {"asset": "new"})
    write_texts(upload.destination, {"asset": "old"})
    with upload.start_staging() as command:
        for _ in range(2):
            write_texts(upload.destination, {"asset": "old"})
            restart_node(office)
            command.advance(2_000_000)
        command.finish()
    upload.assert_copied()


@pytest.mark.parametrize("link_name", ["game", "stable"])
def test_symlink_that_moves_before_a_delayed_put_arrives_is_a_conflict(upload, link_name):
    share = write_texts(upload.destination_directory, {"1/asset": "1", "2/asset": "2"})
    move_symlink(share / "stable", "1")
    move_symlink(share / "game", "stable")
    write_texts(upload.source, {"asset": "fixed 1"})
    with upload.start_paused(0, "--quiet", "--delete") as command:
        command.wait_for_connection()
        time.sleep(MAX_MESSAGE_DELAY_S)
        move_symlink(share / link_name, "2")
        command.assert_conflict(share / "2")
    move_symlink(share / link_name, "1")
    upload.run()
    assert read_texts(share / "1") == {"asset": "fixed 1"}
