"""A commit takes effect at most once, and a fault at any step leaves no unmarked mixture."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import TIMEOUT, wait_until
from disks import create_ext4_disk, mount_directory, requires_loop_devices
from shares import (Transfer, back_up_state, describe_tree, list_files, list_paths, read_texts,
                    restart_node, write_random_file, write_texts)
from tracing import inject_fault, make_fault_wrapper, requires_strace, stop_before_rename

OLD_TEXTS = {"engine": "old", "data/asset": "old", "deleted/map": "old", "docs/same": "same"}
NEW_TEXTS = {"engine": "new", "data/asset": "new", "created/map": "new", "docs/same": "same"}


def get_update_arguments(share, name):
    """Creates the old tree `name` in the share, and returns a command that updates it."""
    write_texts(share / "new", NEW_TEXTS)
    return ["get", "--delete", "london:builds/new", write_texts(share / name, OLD_TEXTS)]


def read_source(home, path, tmp_path):
    """Returns the texts that a `get` of `path` receives, or None if it is incomplete."""
    copy = tmp_path / "copies" / path.replace("/", "-")
    result = home.run("get", "--delete", f"london:builds/{path}", copy, expected_code=None)
    assert result.returncode == 0 or "is incomplete" in result.stderr, result.stderr
    return read_texts(copy) if result.returncode == 0 else None


@requires_strace
@pytest.mark.parametrize("fault", ["renameat2:signal=KILL", "renameat2:error=EIO",
                                   "unlinkat:signal=KILL", "fsync,syncfs:error=EIO"])
def test_fault_at_any_call_leaves_one_version_or_a_marked_tree(home, share, tmp_path, fault):
    results = {}
    for number in itertools.count(1):
        name = f"tree-{number}"
        result = home.run(*get_update_arguments(share, name), expected_code=None,
                          wrapper=make_fault_wrapper(f"{fault}:when={number}"))
        if result.returncode == 0:
            assert read_texts(share / name) == NEW_TEXTS
            break
        results[name] = result
    assert results
    for name, result in results.items():
        texts = read_source(home, name, tmp_path)
        is_definite = result.returncode == 1 and "outcome_unknown: " not in result.stderr
        assert texts in ([OLD_TEXTS] if is_definite else [OLD_TEXTS, NEW_TEXTS, None]), name
        home.run("get", "--delete", "london:builds/new", share / name)
        assert describe_tree(share / name) == describe_tree(share / "new"), name


def write_many_directories(root, version):
    """Returns the texts of a tree whose commit needs several threads."""
    return read_texts(write_texts(root, {
        f"{index % 10}/{index}/{name}": f"{version} {index}"
        for index in range(100) for name in ("asset", version)}))


def test_update_of_many_directories_retains_what_it_displaces(transfer):
    old_texts = write_many_directories(transfer.destination, "old")
    write_many_directories(transfer.source, "new")
    summary = transfer.run(options=["--delete"])
    transfer.assert_copied()
    if transfer.operation == "put":
        assert read_texts(transfer.get_before(summary["commit_id"])) == old_texts


@requires_strace
@pytest.mark.parametrize("fault", ["mkdirat:error=EIO", "mkdirat:signal=KILL",
                                   "unlinkat:error=EIO", "unlinkat:signal=KILL"])
def test_fault_in_a_commit_of_many_directories_leaves_one_version(home, share, fault):
    old_texts = write_many_directories(share / "game", "old")
    new_texts = write_many_directories(share / "new", "new")
    arguments = ["get", "--delete", "london:builds/new", share / "game"]
    assert home.run(*arguments, expected_code=None,
                    wrapper=make_fault_wrapper(f"{fault}:when=7")).returncode != 0
    assert read_texts(share / "game") == (old_texts if fault.startswith("mkdirat") else new_texts)
    home.run(*arguments)
    assert describe_tree(share / "game") == describe_tree(share / "new")


@requires_loop_devices
def test_file_that_cannot_be_replaced_is_named_and_nothing_changes(start_transfer_to, tmp_path):
    with create_ext4_disk(tmp_path) as disk:
        transfer = start_transfer_to(disk)
        write_texts(transfer.source, NEW_TEXTS)
        write_texts(transfer.destination, OLD_TEXTS)
        subprocess.run(["chattr", "+i", transfer.destination / "data/asset"], check=True)
        assert 'game/data/asset"' in transfer.run_failing(options=["--delete"])
        assert read_texts(transfer.destination) == OLD_TEXTS


@pytest.fixture
def incomplete_tree(home, share):
    """A tree whose update was killed after it had replaced "data/asset", but not every entry."""
    for number in itertools.count(1):
        tree = share / f"tree-{number}"
        home.run(*get_update_arguments(share, tree.name), expected_code=-signal.SIGKILL,
                 wrapper=make_fault_wrapper(f"renameat2:signal=KILL:when={number}"))
        if read_texts(tree).get("data/asset") == "new":
            return tree.rename(share / "game")


@requires_strace
def test_only_a_transfer_of_the_affected_entries_completes_a_tree(incomplete_tree, home, upload,
                                                                  tmp_path):
    write_texts(upload.source, {"note": "note", "data/note": "note"})
    upload.run(options=["--delete", "--exclude=asset", "--exclude=engine"])
    assert [read_source(home, path, tmp_path) for path in ("game", "game/data")] == [None, None]
    home.run("ls", "london:builds/game")
    home.run("get", "london:builds/game/note", tmp_path)
    write_texts(upload.source, NEW_TEXTS)
    upload.run("game/data", "game/data")
    assert read_source(home, "game/data", tmp_path) == {"asset": "new", "note": "note"}
    upload.run(options=["--delete"])
    upload.assert_copied()


@requires_strace
@requires_loop_devices
def test_mount_of_an_incomplete_directory_is_no_source(incomplete_tree, home, share, tmp_path):
    with mount_directory(["mount", "--bind", incomplete_tree / "data"], tmp_path / "volume"):
        assert "is incomplete" in Transfer("put", home, share, tmp_path).run_failing("volume", "x")
    assert read_source(home, "game/docs", tmp_path) == {"same": "same"}


@requires_strace
def test_edit_at_any_step_of_a_commit_is_not_destroyed(home, share):
    error_count = 0
    for number in itertools.count(1):
        tree = share / f"tree-{number}"
        with stop_before_rename(home, get_update_arguments(share, tree.name), number) as finish:
            if not finish:
                break
            edits = {path: f"edit {number} of {path}" for path in ("engine", "deleted/new")}
            for path, text in list(edits.items()):
                try:
                    (write_texts(share, {"edit": text}) / "edit").replace(tree / path)
                except FileNotFoundError:
                    del edits[path]
            exit_code, stderr = finish()
        error_count += exit_code
        assert set(edits.values()) <= {path.read_text("latin-1") for path in list_files(share)}
        if "conflict: " in stderr:
            assert read_texts(tree) == OLD_TEXTS | edits
    assert error_count > 0


@requires_strace
def test_suspended_commit_is_fenced_and_cannot_change_a_later_result(home, share, upload):
    write_texts(upload.source, {"engine": "later", "data/asset": "later", "deleted/map": "later"})
    commands = {}
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(32) as executor:
        for number in itertools.count(1):
            name = f"tree-{number}"
            if not (finish := stack.enter_context(
                    stop_before_rename(home, get_update_arguments(share, name), number))):
                break
            commands[name] = finish
        list(executor.map(lambda name: upload.run("game", name, options=["--delete"]), commands))
        for name, finish in commands.items():
            stderr = finish()[1]
            assert read_texts(share / name) == read_texts(upload.source), (name, stderr)
    assert len(commands) > 3


@requires_strace
def test_put_completes_its_commit_after_a_crash(office, upload):
    write_texts(upload.source, NEW_TEXTS)
    for number in itertools.count(1, 3):
        name = f"tree-{number}"
        tree = write_texts(upload.destination_directory / name, OLD_TEXTS)
        with ThreadPoolExecutor() as executor:
            with inject_fault(office, f"renameat2:signal=KILL:when={number}"):
                put = executor.submit(upload.run, "game", name, options=["--delete"])
                wait_until(lambda: put.done() or office.process.poll(), "the put or daemon ends")
            if has_crashed := office.process.poll():
                office.start()
        assert describe_tree(tree) == describe_tree(upload.source), name
        [commit] = upload.list_commits(name)
        assert commit["id"] == put.result()["commit_id"]
        assert read_texts(upload.get_before(commit["id"], name)) == {
            path: text for path, text in OLD_TEXTS.items() if text == "old"}
        if not has_crashed:
            break
    assert number > 3


@requires_strace
def test_retry_does_not_confirm_a_put_whose_sync_failed(office, upload):
    write_random_file(upload.source / "asset", 100_000)
    with upload.start_paused(20_000, "--quiet") as command:
        with inject_fault(office, "fsync,fdatasync,syncfs:error=EIO"):
            command.drop_replies()
            office.wait_for_log("Input/output error")
            command.disconnect()
            command.finish(expected_code=1)
    upload.run()
    upload.assert_copied()


@pytest.mark.parametrize("path", ["game", "game/asset"])
@pytest.mark.parametrize("later_change", ["put", "deletion"])
def test_put_whose_reply_was_lost_is_not_applied_again(office, upload, path, later_change):
    backup = back_up_state(office)
    write_random_file(upload.source / "asset", 100_000)
    write_texts(upload.source_directory, {"later/game/asset": "later"})
    with upload.start_paused(20_000, "--quiet", "--force", paths=[path] * 2) as command:
        command.drop_replies()
        office.wait_for_log("result=ok")
        if later_change == "put":
            upload.run(f"later/{path}", path)
        else:
            shutil.rmtree(upload.destination)
        expected = list_paths(upload.destination_directory), read_texts(upload.destination)
        restart_node(office, backup)
        command.disconnect()
        command.finish()
    assert (list_paths(upload.destination_directory), read_texts(upload.destination)) == expected


def test_put_whose_result_is_unknown_says_so(office, home, upload):
    write_random_file(upload.source, 100_000)
    with upload.start_paused(20_000, "--quiet", "--retry-timeout=0") as command:
        command.drop_replies()
        office.wait_for_log("result=ok")
        home.stop(signal.SIGKILL)
        assert command.process.wait(TIMEOUT) == 1
        assert "outcome_unknown" in command.process.stderr.read()
    assert os.path.exists(upload.destination)
