"""An interrupted transfer keeps its progress, and its repetition completes it."""

import contextlib
import itertools
import shutil
import signal

import pytest
from cluster import wait_until
from shares import (LARGE_SIZE, RESERVED_PREFIX, Transfer, list_files, read_texts, restart_node,
                    update_share, write_random_file, write_texts)
from tracing import inject_fault, requires_strace


def test_progress_survives_many_interruptions(transfer):
    def get_staged_size():
        with contextlib.suppress(FileNotFoundError):
            return max((path.stat().st_size for path in list_files(transfer.destination)),
                       default=0)

    write_random_file(transfer.source / "asset", LARGE_SIZE)
    for _ in range(10):
        size = get_staged_size()
        with transfer.start_paused(1_500_000, "--quiet"):
            wait_until(lambda: (get_staged_size() or 0) > size, "more data has been staged")
    size = get_staged_size()
    assert transfer.run()["transferred_bytes"] < LARGE_SIZE - size / 2
    transfer.assert_copied()


@pytest.mark.parametrize("path", ["game", "game/render"])
def test_interrupted_put_keeps_its_data_after_another_members_put(office, share, upload, path):
    update = Transfer("put", office, share, upload.source_directory)
    update_share(office, allow_write=["*"])
    write_random_file(upload.source / "render/movie", LARGE_SIZE)
    write_texts(upload.source_directory, {"notes/note": "note"})
    with upload.start_staging(paths=["game/render", path]) as command:
        restart_node(office)
        staged_file = upload.wait_for_partial_file()
        update.run("notes", "game")
        assert staged_file.exists()
        command.finish()
    assert (share / path / "movie").read_bytes() == (upload.source / "render/movie").read_bytes()
    assert not list(upload.destination.rglob(f"{RESERVED_PREFIX}*"))


@pytest.mark.parametrize("options", [[], ["--delete", "--exclude=movie"]])
def test_interrupted_put_keeps_its_data_after_the_same_members_put(office, upload, options):
    write_random_file(upload.source / "movie", LARGE_SIZE)
    write_texts(upload.source_directory, {"notes/note": "note"})
    with upload.start_staging() as command:
        command.process.send_signal(signal.SIGSTOP)
        restart_node(office)
        staged_file = upload.wait_for_partial_file()
        upload.run("notes", options=options)
        assert staged_file.exists()
        command.process.send_signal(signal.SIGCONT)
        command.finish()
    assert (upload.destination / "movie").read_bytes() == (upload.source / "movie").read_bytes()


def test_interrupted_put_of_a_new_tree_does_not_replace_a_later_put_of_its_file(office, home, share,
                                                                                upload):
    update_share(office, allow_write=["*"])
    write_random_file(upload.source / "frame", LARGE_SIZE)
    later_texts = read_texts(write_random_file(upload.source_directory / "later/frame",
                                               LARGE_SIZE).parent)
    with upload.start_staging() as tree_put:
        home.stop()
        with Transfer("put", office, share, upload.source_directory).start_paused(
                1_000_000, "--quiet", paths=["later/frame", "game/frame"]) as file_put:
            home.start()
            tree_put.advance(2_000_000)
            file_put.finish()
        tree_put.assert_conflict(upload.destination)
    assert read_texts(upload.destination) == later_texts


def test_put_resumes_after_a_reload_that_lets_it_read_too(office, upload):
    update_share(office, allow=["node:london"])
    write_random_file(upload.source / "asset", LARGE_SIZE)
    with upload.start_staging() as command:
        update_share(office, allow=["*"])
        command.finish()
    upload.assert_copied()


def interrupt_commit(office, upload, options, is_expected):
    """Kills the office and the command in a commit, at the first rename after `is_expected()`."""
    old_texts = read_texts(upload.destination)
    for number in itertools.count(1):
        shutil.rmtree(upload.destination, ignore_errors=True)
        write_texts(upload.destination, old_texts)
        with inject_fault(office, f"renameat2:signal=KILL:when={number}"), \
                upload.start_paused(0, "--quiet", *options) as command:
            command.remove_limit()
            wait_until(lambda: office.process.poll() == -signal.SIGKILL, "the office has crashed")
        office.start()
        if is_expected():
            return


@requires_strace
@pytest.mark.parametrize("option", ["--if-absent", "--if-version"])
def test_only_the_repetition_completes_an_interrupted_conditional_put(office, upload, download,
                                                                      option):
    options = [option]
    if option == "--if-version":
        write_texts(upload.destination, dict.fromkeys("abc", "old"))
        options.append(download.run()["version"])
    write_texts(upload.source, dict.fromkeys("abc", "new"))
    write_texts(upload.source_directory / "other", dict.fromkeys("abc", "other"))
    interrupt_commit(office, upload, options,
                     lambda: read_texts(upload.destination).get("a") == "new")
    assert "is incomplete" in download.run_failing()
    assert "conflict: " in upload.run_failing("other", options=options)
    assert "conflict: " in upload.run_failing(options=["--if-version", "0" * 64])
    upload.run(options=options)
    download.run()
    assert read_texts(download.destination) == read_texts(upload.source)
    assert "conflict: " in upload.run_failing(options=options)


@requires_strace
def test_put_that_excludes_the_missing_files_leaves_a_tree_incomplete(office, upload, download):
    write_texts(upload.source, {"scene": "scene", "renders/1.exr": "1", "renders/2.exr": "2"})
    write_texts(upload.destination, {"renders/log": "log"})
    interrupt_commit(office, upload, [], (upload.destination / "renders/1.exr").exists)
    assert not (upload.destination / "renders/2.exr").exists()
    upload.run(options=["--delete", "--exclude=*.exr"])
    assert "is incomplete" in download.run_failing("game/renders")
    upload.run()
    download.run("game/renders")
    assert read_texts(download.destination) == read_texts(upload.source / "renders")
