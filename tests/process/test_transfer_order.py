"""A transfer never overwrites one that started later, whatever delayed it."""

import contextlib
import os
import shutil
import signal
import subprocess
import time

import pytest
import vantage
from cluster import TIMEOUT, VANTAGE, wait_until
from known_bugs import check_promise, mark_known_bug
from shares import LARGE_SIZE, STAGING_PATTERN, Transfer, write_random_file, write_texts
from test_transfer import encode_entry, encode_tree_header

# These exceed the interval in which transfers count as concurrent: on loopback, and on any link.
DELAYS_S = [2.5, 3.5]


def prepare_sources(office, tmp_path):
    """Lets the office get and put too, and returns a directory with two versions of "file"."""
    office.config["share"][0] |= {"allow": ["*"], "allow_write": ["*"]}
    office.reload()
    return write_texts(tmp_path / "local", {"first/file": "first", "second/file": "second"})


@pytest.fixture
def sources(office, share, tmp_path):
    return prepare_sources(office, tmp_path)


@contextlib.contextmanager
def start_command(node, *arguments):
    with subprocess.Popen([VANTAGE, *arguments, "--config", node.config_path],
                          stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def start_put(node, source, path):
    return start_command(node, "put", source, f"london:builds/{path}")


@contextlib.contextmanager
def hold_transfers(office, client, count=65):
    """Keeps `count` transfers open. The default exceeds the limit of one member."""
    streams = [client.connect("vantage-share.london", b"\x01") for _ in range(count)]
    if count > 64:
        office.wait_for_log("too many transfers")
    yield
    for stream in streams:
        stream.reset()


@contextlib.contextmanager
def start_refused_command(office, node, *arguments):
    """Yields a paused command that was refused at its member's limit, which is free again."""
    with vantage.Client(node.socket_path) as client, contextlib.ExitStack() as stack:
        with hold_transfers(office, client):
            process = stack.enter_context(start_command(node, *arguments))
            assert any("too many transfers" in line for line in process.stderr)
            process.send_signal(signal.SIGSTOP)
        yield process


def start_refused_put(office, home, source, path):
    return start_refused_command(office, home, "put", source, f"london:builds/{path}")


def resume_command(process):
    """Returns the exit code and the remaining stderr."""
    process.send_signal(signal.SIGCONT)
    stderr = process.communicate(timeout=TIMEOUT)[1]
    return process.returncode, stderr


@pytest.mark.parametrize("first_path, second_path, fault", [
    ("/file", "/file", None), ("", "/file", None), ("/file", "", "restart"),
    ("/file", "/file", "damaged_history"), ("/file", "/file", "restored_history")])
def test_refused_put_does_not_undo_a_later_one(office, home, share, sources, first_path,
                                               second_path, fault):
    with start_refused_put(office, home, f"{sources}/first{first_path}",
                           f"game{first_path}") as process:
        history = office.state_directory / "upload-history"
        backup = shutil.copy(history, sources)
        office.run("put", f"{sources}/second{second_path}", f"london:builds/game{second_path}")
        if fault:
            office.stop(signal.SIGKILL)
            if fault == "damaged_history":
                history.write_bytes(history.read_bytes()[:-1])
            elif fault == "restored_history":
                shutil.move(backup, history)
            office.start()
        exit_code, stderr = resume_command(process)
    assert (share / "game/file").read_text() == "second"
    assert exit_code == 1 and "another transfer has written" in stderr


def test_refused_put_survives_a_restart_and_a_put_to_another_path(office, home, share, sources):
    with start_refused_put(office, home, sources / "first", "game") as process:
        office.run("put", sources / "second", "london:builds/game-2")
        office.stop(signal.SIGKILL)
        office.start()
        assert resume_command(process)[0] == 0
    assert (share / "game/file").read_text() == "first"


def test_refused_put_runs_before_a_later_one_that_still_waits(office, home, share, sources):
    running = Transfer("put", office, share, sources)
    write_random_file(running.source / "asset", LARGE_SIZE)
    with running.start_paused(1_000_000, "--quiet") as command, \
            start_refused_put(office, home, sources / "first", "game") as process, \
            running.start_waiting("second", "game"):
        queue = office.state_directory / "upload-queue"
        old_size = queue.stat().st_size
        process.send_signal(signal.SIGCONT)
        wait_until(lambda: queue.stat().st_size > old_size, "the refused put is queued")
        command.finish()
        assert resume_command(process)[0] == 0
    assert (share / "game/file").read_text() == "second"


@pytest.mark.parametrize("delay_s", DELAYS_S)
def test_delayed_first_attempt_does_not_undo_a_later_put(
        office, home, share, sources, delay_s):
    with Transfer("put", home, share, sources).start_paused(
            0, "--quiet", paths=["first", "game"]) as command:
        command.wait_for_connection()
        time.sleep(delay_s)
        office.run("put", sources / "second", "london:builds/game")
        assert "another transfer has written" in command.finish(expected_code=1)[1]
    assert (share / "game/file").read_text() == "second"


def test_later_transfer_waits_for_a_download_during_its_outage(office, home, share, sources):
    download, later = Transfer("get", home, share, sources), Transfer("get", office, share, sources)
    write_random_file(download.source / "asset", LARGE_SIZE)
    write_texts(share, {"note": "note"})
    with download.start_paused(1_000_000, "--quiet", "--delete") as command:
        download.wait_for_partial_file()
        home.stop(signal.SIGKILL)
        command.disconnect()
        command.remove_limit()
        time.sleep(1)
        assert "another transfer is writing" in later.run_failing(
            "note", "game/", options=["--retry-timeout=0"])
        with later.start_waiting("note", "game/"):
            home.start()
            command.finish()
    assert (download.destination / "note").read_text() == "note"


@pytest.mark.parametrize("second_path, third_path", [("", ""), ("", "/file"), ("/file", "")])
def test_later_download_waits_for_one_that_waits(home, share, tmp_path, second_path, third_path):
    download = Transfer("get", home, share, tmp_path / "local")
    write_random_file(download.source / "asset", LARGE_SIZE)
    write_texts(share, {"second/file": "second", "third/file": "third"})
    with download.start_paused(1_000_000, "--quiet") as command:
        download.wait_for_partial_file()
        with download.start_waiting(f"second{second_path}", f"game{second_path}") as process:
            process.send_signal(signal.SIGSTOP)
            command.finish()
            with download.start_waiting(f"third{third_path}", f"game{third_path}"):
                assert resume_command(process)[0] == 0
    assert (download.destination / "file").read_text() == "third"


def test_download_fails_if_its_destination_is_renamed_during_an_outage(home, share, tmp_path):
    download = Transfer("get", home, share, tmp_path / "local")
    write_random_file(download.source / "asset", LARGE_SIZE)
    with download.start_paused(1_000_000, "--quiet", "--delete") as command:
        download.wait_for_partial_file()
        download.destination.rename(tmp_path / "archive")
        write_texts(download.destination, {"note": "note"})
        command.disconnect()
        assert "was moved or deleted" in command.finish(expected_code=1)[1]
    assert (download.destination / "note").exists()


def test_later_download_waits_for_one_whose_source_is_locked(home, share, tmp_path):
    upload, download = (Transfer(name, home, share, tmp_path / name) for name in ("put", "get"))
    write_random_file(write_texts(upload.source, {"file": "first"}) / "asset", LARGE_SIZE)
    write_texts(share, {"second/file": "second"})
    with upload.start_paused(1_000_000, "--quiet") as command:
        upload.wait_for_partial_file()
        with download.start_waiting(), download.start_waiting("second", "game"):
            command.finish()
    assert (download.destination / "file").read_text() == "second"


def test_later_upload_waits_for_a_download_that_waits(office, home, share, sources):
    upload, download = Transfer("put", home, share, sources), Transfer("get", office, share, share)
    write_random_file(upload.source / "asset", LARGE_SIZE)
    write_texts(share, {"build/asset": "asset"})
    with upload.start_paused(1_000_000, "--quiet") as command:
        upload.wait_for_partial_file()
        with download.start_waiting("build", "game", options=["--delete"]) as process:
            process.send_signal(signal.SIGSTOP)
            command.finish()
            with upload.start_waiting("second/file", "game/"):
                assert resume_command(process)[0] == 0
    assert (share / "game/file").read_text() == "second"


def test_later_download_waits_for_an_upload_that_waits(office, home, share, sources):
    upload, download = Transfer("put", home, share, sources), Transfer("get", office, share, share)
    write_random_file(upload.source / "asset", LARGE_SIZE)
    write_texts(share, {"build/file": "later"})
    with upload.start_paused(1_000_000, "--quiet") as command:
        upload.wait_for_partial_file()
        with upload.start_waiting("first", "game") as process:
            process.send_signal(signal.SIGSTOP)
            # After its next interval the server waits for the paused command's answer.
            time.sleep(1.5)
            command.finish()
            with download.start_waiting("build", "game"):
                assert resume_command(process)[0] == 0
    assert (share / "game/file").read_text() == "later"


def test_put_keeps_its_turn_across_a_graceful_restart_of_its_home(office, home, share, sources):
    upload, later = Transfer("put", home, share, sources), Transfer("put", office, share, sources)
    write_random_file(upload.source / "asset", LARGE_SIZE)
    with upload.start_paused(1_000_000, "--quiet"):
        upload.wait_for_partial_file()
        with later.start_waiting("second", "game"):
            home.stop()
            office.wait_for_log("daemon is stopping")
            time.sleep(1)
            assert not (share / "game/file").exists()


def test_waiting_put_of_a_dead_home_creates_nothing(office, home, share, sources):
    running = Transfer("put", office, share, sources)
    write_random_file(running.source / "asset", LARGE_SIZE)
    with running.start_paused(1_000_000, "--quiet") as command, \
            start_put(home, sources / "first", "game/new") as process:
        assert any("another transfer is writing" in line for line in process.stderr)
        home.stop(signal.SIGKILL)
        process.kill()
        command.finish()
    wait_until(lambda: 'path="builds/game/new"' in office.read_log(), "the waiting put has ended")
    running.assert_copied()


@pytest.mark.parametrize("fault", ["home_outage", "home_restart", "office_restart"])
def test_interrupted_waiting_put_does_not_undo_a_later_download(office, home, share, sources,
                                                                fault):
    upload, download = Transfer("put", home, share, sources), Transfer("get", office, share, share)
    write_random_file(download.source_directory / "large/asset", LARGE_SIZE)
    write_texts(share, {"build/file": "later"})
    with download.start_paused(1_000_000, "--quiet", paths=["large", "game"]) as writer:
        wait_until(lambda: list(download.destination.glob(STAGING_PATTERN)), "the writer has begun")
        with upload.start_waiting("first", "game") as process:
            process.send_signal(signal.SIGSTOP)
            node = office if fault == "office_restart" else home
            node.stop()
            writer.process.kill()
            if fault != "home_outage":
                node.start()
            if fault == "home_restart":
                with download.start_waiting("build", "game"):
                    resume_command(process)
            else:
                download.run("build", "game")
                if fault == "home_outage":
                    home.start()
                assert "another transfer has written" in resume_command(process)[1]
    assert (share / "game/file").read_text() == "later"


def test_waiting_puts_survive_a_graceful_restart_of_the_office(office, home, share, sources):
    upload = Transfer("put", home, share, sources)
    write_random_file(upload.source / "asset", LARGE_SIZE)
    with upload.start_paused(1_000_000, "--quiet") as command:
        upload.wait_for_partial_file()
        with upload.start_waiting("first", "game"), upload.start_waiting("second", "game"):
            office.stop()
            office.start()
            command.finish()
    assert (share / "game/file").read_text() == "second"


@pytest.mark.parametrize("options", [[], ["--delete"]])
def test_later_upload_waits_for_a_download_whose_source_has_not_answered(office, home, share,
                                                                         sources, options):
    write_texts(share, {"build/file": "first", "game/file": "old"})
    with Transfer("get", office, share, share).start_paused(
            0, "--quiet", *options, paths=["build", "game"]) as command:
        command.wait_for_connection()
        with Transfer("put", home, share, sources).start_waiting("second/file", "game/"):
            command.finish()
    assert (share / "game/file").read_text() == "second"


def test_cancelled_waiting_puts_do_not_count_as_a_stalled_share(office, home, share, sources):
    running = Transfer("put", office, share, sources)
    write_random_file(running.source / "asset", LARGE_SIZE)
    with running.start_paused(1_000_000, "--quiet"), contextlib.ExitStack() as stack:
        running.wait_for_partial_file()
        processes = [stack.enter_context(start_put(node, sources / "first", "game"))
                     for node in [home] * 60 + [office] * 30]
        for process in processes:
            assert any("another transfer is writing" in line for line in process.stderr)
        # The interval at which a waiting put checks its stream grows to 1 s.
        time.sleep(1.5)
        for process in processes:
            process.kill()
        for _ in range(10):
            office.run("ls", "london:builds/")


def test_download_into_a_deleted_directory_fails_without_waiting(home, share, tmp_path):
    write_texts(share, {"note": "note"})
    directory = tmp_path / "deleted"
    directory.mkdir()
    stderr = home.run("get", "--retry-timeout=0", "london:builds/note", ".", expected_code=1,
                      wrapper=["sh", "-c", 'cd "$0" && rmdir "$0" && exec "$@"', directory]).stderr
    assert "No such file or directory" in stderr


def encode_messages(messages):
    return b"".join(bytes([message_type, len(payload)]) + payload
                    for message_type, payload in messages)


def encode_put_request(patterns=()):
    """Returns the request of 0.2.0 for `put --delete` to "builds/game"."""
    def encode_texts(texts):
        return b"".join(bytes([len(text)]) + text for text in texts)

    return (bytes([2, 1]) + encode_texts([b"builds", b"game", b"game", b"0" * 32]) + bytes(32)
            + bytes([0, 0, 1, len(patterns)]) + encode_texts(patterns))


def encode_old_put():
    """Returns the messages of that put for an empty tree."""
    return encode_messages(
        [(1, encode_put_request()), encode_tree_header(), encode_entry(2), (8, b"")])


def attempt_old_put(client):
    """Returns the server's messages, or None after a refusal."""
    try:
        stream = client.connect("vantage-share.london", encode_old_put())
        stream.shutdown_write()
        reply = b"".join(iter(stream.read, b""))
    except vantage.VantageError as error:
        assert error.code == "overloaded"
        return None
    return None if b"too many transfers" in reply else reply


@pytest.mark.parametrize("limit, later_operation, is_restarted", [
    ("transfers", "put", False), ("transfers", "put", True), ("transfers", "get", False),
    pytest.param("streams", "put", False,
                 marks=mark_known_bug("release 0.2.0 does not report the age of a put"))])
def test_refused_put_of_an_old_release_does_not_undo_a_later_one(office, home, share, sources,
                                                                 limit, later_operation,
                                                                 is_restarted):
    write_texts(share, {"second/file": "second"})
    if limit == "streams":
        home.stop()
        home.config["limits"] = {"max_streams": 20}
        home.start()
    with vantage.Client(home.socket_path) as client:
        with hold_transfers(office, client, 20 if limit == "streams" else 65):
            assert not attempt_old_put(client)
            Transfer(later_operation, office, share,
                     sources if later_operation == "put" else share).run("second", "game")
        if is_restarted:
            office.stop(signal.SIGKILL)
            office.start()
            wait_until(lambda: home.run("ls", "london:builds", expected_code=None).returncode == 0,
                       "the home reaches the office")
        reply = wait_until(lambda: attempt_old_put(client), "the put is admitted")
    check_promise((share / "game/file").exists(), "the earlier put deleted the later one's file")
    assert b"another transfer has written" in reply


def test_refused_put_of_an_old_release_runs_if_no_later_one_did(office, home, share):
    write_texts(share, {"game/file": "old"})
    with vantage.Client(home.socket_path) as client:
        with hold_transfers(office, client):
            assert not attempt_old_put(client)
        wait_until(lambda: attempt_old_put(client), "the put is admitted")
    assert not (share / "game/file").exists()


@pytest.mark.parametrize("becomes_tree", [False, True])
def test_refused_download_of_a_file_blocks_no_other_path(office, home, share, sources,
                                                         becomes_tree):
    write_texts(share, {"note": "note", "game/file": "old"})
    with start_refused_command(office, office, "get", "london:builds/note",
                               share / "game") as process:
        home.run("put", "--retry-timeout=0", sources / "first/file", "london:builds/game/")
        assert "waiting or suspended" in Transfer("put", home, share, sources).run_failing(
            "first/file", "game/note", options=["--retry-timeout=0"])
        if becomes_tree:
            (share / "note").unlink()
            write_texts(share, {"note/file": "earlier"})
        exit_code, stderr = resume_command(process)
    assert (exit_code, "changed" in stderr) == (int(becomes_tree), becomes_tree), stderr
    assert (share / "game/file").read_text() == "first"


def test_later_upload_waits_for_a_refused_download_of_a_tree(office, home, share, sources):
    write_texts(share, {"build/file": "earlier", "game/file": "old"})
    with start_refused_command(office, office, "get", "london:builds/build",
                               share / "game") as process, \
            Transfer("put", home, share, sources).start_waiting("first/file", "game/"):
        assert resume_command(process)[0] == 0
    assert (share / "game/file").read_text() == "first"


def test_suspended_waiting_put_fails_only_if_a_later_one_passes_it(office, home, share, sources):
    upload = Transfer("put", home, share, sources)
    write_random_file(upload.source / "asset", LARGE_SIZE)
    with upload.start_paused(1_000_000, "--quiet") as command, \
            upload.start_waiting("first", "game/passed") as passed, \
            upload.start_waiting("first", "game/alone") as alone:
        passed.send_signal(signal.SIGSTOP)
        alone.send_signal(signal.SIGSTOP)
        # After its next interval the server waits for the paused commands' answers.
        time.sleep(1.5)
        command.finish()
        upload.run("second", "game/passed", options=["--retry-timeout=50"])
        assert "another transfer has written" in resume_command(passed)[1]
        assert resume_command(alone)[0] == 0
    assert (share / "game/passed/file").read_text() == "second"
    assert (share / "game/alone/file").read_text() == "first"


@mark_known_bug("an office without an upload history cannot rule out a later put")
def test_refused_put_survives_the_upgrade_of_its_office(office, home, share, sources):
    with start_refused_put(office, home, sources / "first", "game") as process:
        office.stop()
        # Release 0.2.0 does not write this file.
        (office.state_directory / "upload-history").unlink()
        office.start()
        exit_code, stderr = resume_command(process)
    check_promise("another transfer has written" not in stderr, stderr)
    assert exit_code == 0


@mark_known_bug("a download's ticket covers the whole directory until its source has answered")
def test_unanswered_download_of_a_file_blocks_no_other_path(office, home, share, sources):
    write_texts(share, {"note": "note", "game/file": "old"})
    with Transfer("get", office, share, share).start_paused(
            0, "--quiet", paths=["note", "game"]) as command:
        command.wait_for_connection()
        result = home.run("put", "--retry-timeout=0", sources / "first/file", "london:builds/game/",
                          expected_code=None)
    check_promise("another transfer is writing" not in result.stderr, result.stderr)
    assert result.returncode == 0


@pytest.mark.parametrize("put_path, get_path, is_restarted", [
    ("", "", False), ("", "/file", False), ("/file", "", True), ("/file", "/file", False)])
def test_refused_put_does_not_undo_a_later_download(office, home, share, sources, put_path,
                                                    get_path, is_restarted):
    write_texts(share, {"build/file": "later"})
    with start_refused_put(office, home, f"{sources}/first{put_path}",
                           f"game{put_path}") as process:
        Transfer("get", office, share, share).run(f"build{get_path}", f"game{get_path}")
        if is_restarted:
            office.stop(signal.SIGKILL)
            office.start()
        exit_code, stderr = resume_command(process)
    assert (share / "game/file").read_text() == "later"
    assert exit_code == 1 and "another transfer has written" in stderr


def test_refused_put_survives_an_earlier_download_and_one_to_another_path(office, home, share,
                                                                          sources):
    download = Transfer("get", office, share, share)
    write_random_file(write_texts(share / "build", {"file": "earlier"}) / "asset", LARGE_SIZE)
    with download.start_paused(0, "--quiet", paths=["build", "game"]) as earlier:
        earlier.wait_for_connection()
        with start_refused_put(office, home, sources / "first", "game") as process:
            earlier.finish()
            download.run("build/file", os.fsdecode(b"game-\xff"))
            assert resume_command(process)[0] == 0
    assert (share / "game/file").read_text() == "first"


@pytest.mark.parametrize("delay_s", DELAYS_S)
def test_delayed_first_attempt_does_not_undo_a_later_download(
        office, home, share, sources, delay_s):
    write_texts(share, {"build/file": "later"})
    with Transfer("put", home, share, sources).start_paused(
            0, "--quiet", paths=["first", "game"]) as command:
        command.wait_for_connection()
        time.sleep(delay_s)
        Transfer("get", office, share, share).run("build", "game")
        command.finish(expected_code=1)
    assert (share / "game/file").read_text() == "later"


@pytest.mark.parametrize("is_restarted", [False, True])
def test_waiting_put_does_not_undo_a_download_that_missed_its_ticket(office, home, share, sources,
                                                                     is_restarted):
    download = Transfer("get", office, share, share)
    write_random_file(share / "large/asset", LARGE_SIZE)
    write_texts(share, {"build/file": "later"})
    with download.start_paused(1_000_000, "--quiet", paths=["large", "game"]) as writer, \
            Transfer("put", home, share, sources).start_waiting("first", "game") as process:
        process.send_signal(signal.SIGSTOP)
        # After its next interval the server waits for the paused command's answer.
        time.sleep(1.5)
        writer.finish()
        # The get sees no ticket, as in the instant when its daemon stops or starts.
        (office.state_directory / "vantage.sock.download-order").unlink()
        download.run("build", "game")
        if is_restarted:
            office.stop(signal.SIGKILL)
            office.start()
        exit_code, stderr = resume_command(process)
    assert (share / "game/file").read_text() == "later"
    assert exit_code == 1 and "another transfer has written" in stderr


def test_daemon_rejects_a_malformed_download_record(office, share):
    with vantage.Client(office.socket_path) as client:
        for path, start_time in [("", 1), ("2f6", 1), ("zz", 1), ("612f", 1), (47, 1), ("2f", "1")]:
            with pytest.raises(vantage.VantageError, match="path_hex must"):
                client.call("record_download", {"path_hex": path, "start_time_ns": start_time})
