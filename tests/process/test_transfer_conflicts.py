"""Of overlapping transfers the first to commit wins, and no confirmed data is destroyed."""

import contextlib
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import vantage
from cluster import VANTAGE, wait_until
from disks import mount_directory, requires_loop_devices
from shares import (LARGE_SIZE, PROGRESS_TIMEOUT_S, WITHOUT_CAPABILITIES, Transfer, add_share,
                    allow_group_access, back_up_state, describe_tree, list_paths, make_user_wrapper,
                    read_texts, requires_root, restart_node, update_share, write_build,
                    write_random_file, write_texts)

requires_fuse = pytest.mark.skipif(not Path("/dev/fuse").exists(), reason="needs FUSE")


def write_versions(transfer):
    """The source "game" is large, and "later/game" is small. Both have the file "data/asset"."""
    write_texts(transfer.destination, {"data/asset": "old"})
    write_random_file(transfer.source / "data/asset", LARGE_SIZE)
    write_texts(transfer.source_directory, {"later/game/data/asset": "later"})


@pytest.mark.parametrize("first_path, second_path", [
    ("game", "game"), ("game/data/asset", "game/data/asset"), ("game/data", "game"),
    ("game", "game/data/asset")])
def test_later_transfer_waits_for_an_earlier_one_that_makes_progress(transfer, first_path,
                                                                     second_path):
    write_versions(transfer)
    with transfer.start_staging(paths=[first_path] * 2) as command, \
            transfer.start_waiting(f"later/{second_path}", second_path, options=["--exclude=.*"]):
        command.finish()
    assert read_texts(transfer.destination) == {"data/asset": "later"}


@pytest.mark.parametrize("directory", ["new", "extra"])
def test_transfer_waits_for_an_earlier_one_whose_source_lacks_its_directory(transfer, directory):
    write_versions(transfer)
    write_texts(transfer.destination, {"extra/old": "old"})
    with transfer.start_staging("--delete") as command, \
            transfer.start_waiting("later/game/data/asset", f"game/{directory}/"):
        command.finish()
    assert read_texts(transfer.destination) == read_texts(transfer.source) | {
        f"{directory}/asset": "later"}


def test_transfer_that_only_waits_creates_nothing(transfer):
    write_random_file(transfer.source / "asset", LARGE_SIZE)
    with transfer.start_staging() as command:
        for destination in ("game", "game/new/symbols"):
            transfer.run_failing("game", destination, options=["--retry-timeout=0"])
        command.finish()
    transfer.assert_copied()


def test_waiting_transfers_run_in_the_order_of_their_arrival(transfer):
    write_random_file(transfer.source / "asset", LARGE_SIZE)
    with transfer.start_staging() as command, contextlib.ExitStack() as stack:
        for index in range(4):
            write_texts(transfer.source_directory / str(index),
                        {str(name): str(index) for name in range(index, 4)})
            stack.enter_context(transfer.start_waiting(str(index), "game"))
            command.advance(100_000)
        command.finish()
    assert [(transfer.destination / name).read_text() for name in "0123"] == list("0123")


def test_cancelled_waiting_puts_do_not_count_as_a_stalled_share(home, upload):
    write_versions(upload)
    with upload.start_staging() as command:
        for _ in range(3):
            with contextlib.ExitStack() as stack:
                for _ in range(25):
                    process = stack.enter_context(upload.start_waiting("later/game"))
                    stack.callback(process.wait)
                    stack.callback(process.kill)
                    command.advance(100_000)
        home.run("ls", "london:builds/")
        command.finish()
    assert read_texts(upload.destination) == read_texts(upload.source)


def test_later_transfer_waits_as_long_as_the_progress_lasts(upload):
    write_versions(upload)
    with upload.start_staging() as command, upload.start_waiting("later/game") as process:
        for _ in range(PROGRESS_TIMEOUT_S + 3):
            command.advance(500_000)
            time.sleep(1)
        assert process.poll() is None
        command.finish()
    assert read_texts(upload.destination) == {"data/asset": "later"}


@pytest.mark.parametrize("first_path, second_path, options", [
    ("game", "game/data/asset", []), ("game/data/asset", "game", ["--exclude=.*", "--delete"])])
def test_stalled_transfer_is_passed_and_then_fails(transfer, first_path, second_path, options):
    write_versions(transfer)
    with transfer.start_staging(paths=[first_path] * 2) as command:
        transfer.run(f"later/{second_path}", second_path, options=options)
        stderr = command.finish(expected_code=1)[1]
    assert read_texts(transfer.destination) == {"data/asset": "later"}
    assert "conflict: " in stderr


def test_transfers_of_disjoint_paths_do_not_wait(transfer):
    write_versions(transfer)
    with transfer.start_staging(paths=["game/data"] * 2) as command:
        for source, destination in [("later/game", "game/data-2"), ("later/game", "game-2"),
                                    ("later/game/data/asset", "game/")]:
            transfer.run(source, destination, options=["--retry-timeout=0"])
        command.finish()
    assert read_texts(transfer.destination) == read_texts(transfer.source) | {
        "data-2/data/asset": "later", "asset": "later"}


def test_change_in_the_scope_is_a_conflict_and_a_rerun_reuses_the_data(transfer):
    write_random_file(transfer.source / "large", 4_000_000)
    write_texts(transfer.source, {"changed": "new", "same": "same", "created": "new", "a/b": "new"})

    def edit_in_place(path):
        status = path.stat()
        path.write_text(path.read_text().upper())
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    for change in [lambda root: edit_in_place(root / "changed"),
                   lambda root: edit_in_place(root / "same"),
                   lambda root: edit_in_place(root / "extra/file"),
                   lambda root: (root / "changed").unlink(),
                   lambda root: (root / "same").unlink(),
                   lambda root: write_texts(root, {"created": "edit"}),
                   lambda root: write_texts(root, {"a": "edit"}),
                   lambda root: write_texts(root, {"note": "edit"}),
                   lambda root: write_texts(root, {"extra/note": "edit"})]:
        shutil.rmtree(transfer.destination, ignore_errors=True)
        write_texts(transfer.destination, {"changed": "old", "same": "same", "extra/file": "old"})
        with transfer.start_staging("--delete") as command:
            change(transfer.destination)
            command.assert_conflict(transfer.destination)
        assert transfer.run(options=["--delete"])["transferred_bytes"] < 1000
        transfer.assert_copied()
        shutil.rmtree(transfer.destination)
        write_random_file(transfer.source / "large", 4_000_000)


def test_change_outside_the_scope_or_to_equal_content_is_no_conflict(transfer):
    write_random_file(transfer.source / "large", LARGE_SIZE)
    write_texts(transfer.source, {"touched": "new", "equal": "new", "created": "new"})
    write_texts(transfer.destination, {"touched": "old", "equal": "old", "saves": "old"})
    with transfer.start_staging("--delete", "--exclude=saves*") as command:
        write_texts(transfer.destination, {"touched": "old", "equal": "new", "created": "new",
                                           "saves": "edit", "saves-2": "edit"})
        command.finish()
    assert read_texts(transfer.destination) == read_texts(transfer.source) | {
        "saves": "edit", "saves-2": "edit"}


@pytest.mark.parametrize("path", ["game", "game/asset"])
def test_destination_that_appears_meanwhile_is_a_conflict(transfer, path):
    write_random_file(transfer.source / "asset", LARGE_SIZE)
    with transfer.start_staging(paths=[path] * 2) as command:
        write_texts(transfer.destination, {"asset": "edit"})
        command.assert_conflict(transfer.destination)


@pytest.mark.parametrize("path, has_outage", [("game", False), ("game", True),
                                              ("game/data/asset", False)])
def test_renamed_destination_is_an_error_and_stays_unchanged(transfer, path, has_outage):
    write_versions(transfer)
    with transfer.start_staging(paths=[path] * 2) as command:
        archive = transfer.destination.rename(transfer.destination_directory / "archive")
        write_texts(transfer.destination, {"data/asset": "other"})
        if has_outage:
            command.disconnect()
        command.finish(expected_code=1)
    assert read_texts(archive) == {"data/asset": "old"}
    assert read_texts(transfer.destination) == {"data/asset": "other"}


def test_force_replaces_a_change_and_a_share_retains_it(transfer):
    write_versions(transfer)
    edits = {"data/asset": "edit", "note": "edit"}
    with transfer.start_staging("--force", "--delete") as command:
        write_texts(transfer.destination, edits)
        command.finish()
    transfer.assert_copied()
    if transfer.operation == "put":
        assert read_texts(transfer.get_before(transfer.list_commits()[0]["id"])) == edits


@contextlib.contextmanager
def start_unanswered_get(download, source):
    """Yields a `get` to "game" that has listed its destination, but has not heard from its peer."""
    if os.statvfs(download.destination).f_flag & os.ST_NOATIME:
        pytest.skip("needs access times")
    last_directory = download.destination / "zz"
    last_directory.mkdir()
    os.utime(last_directory, (0, 0))
    with download.start_paused(0, "--quiet", paths=[source, "game"]) as command:
        wait_until(lambda: last_directory.stat().st_atime, "the get has listed its destination")
        yield command


def test_get_observes_its_destination_before_its_source_answers(download):
    write_versions(download)
    with start_unanswered_get(download, "game") as command:
        write_texts(download.destination, {"data/asset": "edit"})
        command.assert_conflict(download.destination)


def test_unanswered_get_behind_another_transfer_does_not_undo_a_later_put(home, share, upload):
    write_versions(upload)
    write_texts(share, {"build/data/asset": "earlier"})
    with upload.start_staging() as first, \
            start_unanswered_get(Transfer("get", home, share, share), "build") as command:
        first.finish()
        upload.run("later/game")
        command.assert_conflict(upload.destination)


@pytest.mark.parametrize("path", ["game", "game/data/asset"])
def test_if_absent_only_creates(upload, path):
    write_texts(upload.source, {"data/asset": "first"})
    upload.run(path, path, options=["--if-absent"])
    for text in ("first", "second"):
        write_texts(upload.source, {"data/asset": text})
        assert "conflict: " in upload.run_failing(path, path, options=["--if-absent"])
    assert read_texts(upload.destination) == {"data/asset": "first"}


@pytest.mark.parametrize("path", ["game", "game/data/asset"])
def test_if_version_replaces_only_that_version(upload, download, path):
    write_texts(upload.source, {"data/asset": "first"})
    assert "conflict: " in upload.run_failing(path, path, options=["--if-version", "0" * 64])
    assert list_paths(upload.destination_directory) == []
    upload.run()
    options = ["--if-version", download.run(path)["version"]]
    write_texts(upload.source, {"data/asset": "second"})
    upload.run(path, path, options=options)
    write_texts(upload.source, {"data/asset": "third"})
    assert "conflict: " in upload.run_failing(path, path, options=options)
    assert read_texts(upload.destination) == {"data/asset": "second"}


def test_if_version_covers_the_whole_destination_until_the_commit(upload, download):
    write_versions(upload)
    with upload.start_staging("--if-version", download.run()["version"]) as command:
        write_texts(upload.destination, {"other/note": "edit"})
        command.assert_conflict(upload.destination)


def test_contradictory_or_malformed_preconditions_are_usage_errors(home, upload):
    write_texts(upload.source, {"asset": "asset"})
    for options in (["--force", "--if-absent"], ["--if-absent", f"--if-version={'0' * 64}"],
                    ["--if-version=latest"], ["--if-version="]):
        home.run(*upload.get_arguments(), *options, expected_code=2)
    assert not upload.destination.exists()


def test_exactly_one_of_simultaneous_conditional_puts_commits(home, upload):
    def run_put(name):
        write_texts(upload.source_directory / name, dict.fromkeys(["a/x", "b/x", name], name))
        return home.run(*upload.get_arguments(name), "--json", "--delete", option,
                        expected_code=None)

    option = "--if-absent"
    for round_index in range(4):
        names = [f"{round_index}-{index}" for index in range(6)]
        with ThreadPoolExecutor(len(names)) as executor:
            results = dict(zip(names, executor.map(run_put, names)))
        [winner] = [name for name in names if "conflict: " not in results[name].stderr]
        assert read_texts(upload.destination) == read_texts(upload.source_directory / winner)
        option = f"--if-version={json.loads(results[winner].stdout)['version']}"


def test_long_delayed_put_replaces_nothing(upload):
    write_versions(upload)
    with upload.start_paused(0, "--quiet") as replacement, \
            upload.start_paused(0, "--quiet", paths=["game", "new"]) as creation:
        replacement.wait_for_connection()
        creation.wait_for_connection()
        upload.run("later/game")
        time.sleep(PROGRESS_TIMEOUT_S)
        replacement.assert_conflict(upload.destination)
        creation.finish()


def test_long_refused_put_does_not_undo_a_later_one(office, home, share, upload):
    write_versions(upload)
    update_share(office, allow_write=["*"])
    home.config["limits"] = {"max_streams": 1}
    home.reload()
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(vantage.Client(home.socket_path))
        with client.connect("vantage-share.london"):
            command = stack.enter_context(upload.start_paused(0))
            command.remove_limit()
            assert any("will resume: overloaded" in line for line in command.process.stderr)
            Transfer("put", office, share, upload.source_directory).run("later/game")
            time.sleep(PROGRESS_TIMEOUT_S)
        command.assert_conflict(upload.destination)
    assert read_texts(upload.destination) == {"data/asset": "later"}


def test_get_that_was_suspended_before_its_observation_replaces_nothing(download):
    write_versions(download)
    with download.start_paused(0, "--quiet") as command:
        command.wait_for_connection()
        command.process.send_signal(signal.SIGSTOP)
        download.run("later/game", options=["--force"])
        time.sleep(PROGRESS_TIMEOUT_S)
        command.process.send_signal(signal.SIGCONT)
        command.assert_conflict(download.destination)


def test_put_that_replaces_a_symlink_keeps_what_was_written_through_it(upload, share):
    write_texts(share, {"storage/file": "old", "game/asset": "old"})
    (share / "game/shots").symlink_to("../storage")
    write_texts(upload.source_directory, {"game/shots/file": "earlier", "later": "later"})
    with upload.start_paused(0, "--quiet", "--delete") as command:
        command.wait_for_connection()
        upload.run("later", "game/shots/file")
        command.finish()
    upload.assert_copied()
    assert read_texts(share / "storage") == {"file": "later"}


@pytest.mark.parametrize("restores_state", [False, True])
def test_interrupted_transfers_do_not_undo_a_later_put_across_restarts(office, home, share, upload,
                                                                       restores_state):
    backup = back_up_state(office) if restores_state else None
    write_versions(upload)
    write_texts(share, {"build/data/asset": "earlier"})
    with start_unanswered_get(Transfer("get", home, share, share), "build") as get, \
            upload.start_staging() as put:
        restart_node(office)
        upload.run("later/game")
        restart_node(office, backup)
        put.assert_conflict(upload.destination)
        get.assert_conflict(upload.destination)


def test_resumed_put_of_a_new_tree_does_not_replace_a_later_file_in_it(office, upload):
    write_build(upload.source)
    write_texts(upload.source_directory, {"later": "later"})
    with upload.start_staging() as command:
        restart_node(office)
        upload.run("later", "game/9")
        command.assert_conflict(upload.destination)
    assert read_texts(upload.destination) == {"9": "later"}


def test_resumed_put_does_not_replace_a_file_that_an_equal_put_has_confirmed(office, upload):
    write_versions(upload)
    write_texts(upload.destination, {"data/asset": "later"})
    with upload.start_staging() as command:
        restart_node(office)
        upload.run("later/game/data/asset", "game/data/asset")
        command.assert_conflict(upload.destination)


def test_interrupted_put_resumes_after_a_transfer_outside_its_scope(office, upload):
    write_versions(upload)
    with upload.start_staging() as command:
        restart_node(office)
        upload.run("later/game/data/asset", "game/note")
        command.finish()
    assert read_texts(upload.destination) == read_texts(upload.source) | {"note": "later"}


@contextlib.contextmanager
def create_alias(kind, directory, tmp_path):
    """Yields another path to `directory`, and the wrapper of the commands that can use it."""
    alias = tmp_path / "alias"
    if kind == "container":
        alias.mkdir()
        # Its mount namespace has no other path to the directory.
        script = 'mount --bind "$0" "$1" && mount -t tmpfs none "$2" && shift 2 && exec "$@"'
        yield alias, ["unshare", "--mount", "sh", "-c", script, directory, alias, directory.parent]
        return
    command = (["mount", "--bind"] if kind == "bind"
               else ["bindfs", "-o", "attr_timeout=0,entry_timeout=0"])
    with mount_directory([*command, directory], alias):
        yield alias, []


@requires_loop_devices
@pytest.mark.parametrize("kind", ["bind", "container", pytest.param("fuse", marks=requires_fuse)])
@pytest.mark.parametrize("is_alias_first", [False, True])
def test_transfer_does_not_undo_a_later_one_through_another_mount(home, share, upload, tmp_path,
                                                                  kind, is_alias_first):
    write_versions(upload)
    shutil.copytree(upload.source_directory, share / "sources")
    with create_alias(kind, upload.destination / "data", tmp_path) as (alias, wrapper):
        download = Transfer("get", home, share, alias, wrapper)
        first, paths = ((download, ["sources/game/data/asset", "asset"]) if is_alias_first
                        else (upload, []))
        with first.start_paused(1_000_000, "--quiet", paths=paths) as command:
            upload.wait_for_partial_file()
            if is_alias_first:
                upload.run("later/game")
            else:
                download.run("sources/later/game/data/asset", "asset")
            command.assert_conflict(upload.destination)
    assert read_texts(upload.destination) == {"data/asset": "later"}


@requires_root
@pytest.mark.parametrize("mode, is_killed", [(0o2775, False), (0o1777, False), (0o2775, True)])
def test_get_of_another_user_neither_blocks_nor_undoes_a_put(office, home, tmp_path, monkeypatch,
                                                             mode, is_killed):
    share = add_share(office, tmp_path / "share")
    office.start(WITHOUT_CAPABILITIES)
    home.start()
    allow_group_access(home.state_directory)
    monkeypatch.setattr("shares.VANTAGE", shutil.copy(VANTAGE, tmp_path))
    write_texts(share / "game", {"old": "old"}).chmod(mode)
    write_random_file(share / "new/asset", LARGE_SIZE)
    update = Transfer("get", home, share, share, make_user_wrapper(12345))
    upload, download = (Transfer(name, home, share, tmp_path / name) for name in ("put", "get"))
    write_texts(upload.source, {"asset": "later"})
    with update.start_staging(paths=["new", "game"]) as command:
        if is_killed:
            command.process.kill()
        upload.run()
        download.run()
        if not is_killed:
            command.assert_conflict(upload.destination)
    assert read_texts(download.destination) == {"old": "old", "asset": "later"}
    assert describe_tree(upload.destination / "asset") == describe_tree(upload.source / "asset")
