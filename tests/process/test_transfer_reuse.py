"""An update sends only what changed, and reads only what the hash caches lack."""

import contextlib
import fcntl
import json
import os
import random
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import vantage
from cluster import wait_until
from shares import (CACHEABLE_AGE_S, LARGE_SIZE, overwrite_bytes, read_texts, update_share,
                    write_build, write_random_file, write_texts)


def overwrite_sparsely(content):
    edited = bytearray(content)
    edited[::50_000] = bytes(len(edited[::50_000]))
    return edited


@pytest.mark.parametrize("edit, max_byte_count", [
    (lambda content: b"new" + content, 100_000),
    (lambda content: content[:-3] + b"new", 100_000),
    (lambda content: content[:1000] + content[6_000_000:], 100_000),
    (lambda content: content[6_000_000:] + content[:6_000_000], 600_000),
    (overwrite_sparsely, 1_500_000)], ids=["prepend", "last_bytes", "cut", "rotate", "sparse"])
def test_only_the_edited_parts_of_a_file_are_sent(transfer, edit, max_byte_count):
    content = random.Random(1).randbytes(12_000_000)
    transfer.destination.write_bytes(content)
    transfer.source.write_bytes(edit(content))
    assert transfer.run()["transferred_bytes"] < max_byte_count
    transfer.assert_copied()


def test_renamed_and_swapped_files_are_not_sent(transfer):
    random.seed(1)
    for index in range(6):
        write_random_file(transfer.source / "old" / str(index), 500_000 + index // 2)
    transfer.run()
    directory = transfer.source / "old"
    for old_name, new_name in [("0", "swap"), ("1", "0"), ("swap", "1"), ("2", "../moved"),
                               ("4", "edited")]:
        (directory / old_name).rename(directory / new_name)
    (directory / "edited").write_bytes(b"new" + (directory / "edited").read_bytes())
    assert transfer.run(options=["--delete"])["transferred_bytes"] < 10_000
    transfer.assert_copied()


def test_renamed_files_with_a_common_header_are_not_sent(transfer):
    generator = random.Random(1)
    header = generator.randbytes(6_000_000)
    for index in range(3):
        content = header + generator.randbytes(1_000_000 + index)
        for path in (transfer.source / f"new-{index}", transfer.destination / f"old-{index}"):
            write_random_file(path, 0).write_bytes(content)
    assert transfer.run(options=["--delete"])["transferred_bytes"] == 0
    transfer.assert_copied()


def test_renamed_file_among_many_with_its_size_and_header_is_not_sent(transfer):
    generator = random.Random(1)
    header = generator.randbytes(300_000)
    for index in range(40):
        content = header + generator.randbytes(100_000)
        write_random_file(transfer.destination / f"{index:02}", 0).write_bytes(content)
    write_random_file(transfer.source / "renamed", 0).write_bytes(content)
    assert transfer.run()["transferred_bytes"] == 0


def test_member_that_may_only_write_gets_no_hashes_or_names(office, upload):
    update_share(office, allow=["group:finance"])
    write_random_file(upload.destination / "secret-name", 10)
    content = write_random_file(upload.destination / "asset", 30_000).read_bytes()
    write_random_file(upload.source / "asset", 0).write_bytes(content + b"x")
    summary = upload.run()
    assert (summary["transferred_bytes"], summary["extra_paths"]) == (30_001, [])


def skip_unless_hashes_are_cached(directory):
    file_system = subprocess.check_output(["stat", "-f", "-c%T", directory], text=True).strip()
    if file_system not in ("ext2/ext3", "xfs", "btrfs", "f2fs"):
        pytest.skip(f"hashes are not cached on {file_system}")


def get_read_size(node):
    return int(re.search(r"rchar: (\d+)", Path(f"/proc/{node.process.pid}/io").read_text())[1])


def test_office_does_not_read_unchanged_files_again_even_after_a_restart(office, share, download):
    skip_unless_hashes_are_cached(share)
    write_build(download.source)
    time.sleep(CACHEABLE_AGE_S)
    download.run()
    office.stop()
    office.start()
    assert download.run()["unchanged_file_count"] == 30
    assert get_read_size(office) < LARGE_SIZE / 10


def test_compressible_data_is_compressed(transfer):
    write_texts(transfer.source, {str(size): os.urandom(size).hex()
                                  for size in [*range(1000, 1200), 2_000_000]})
    with transfer.start_paused(0, "--quiet") as command:
        summary = json.loads(command.finish()[0])
        assert command.passed_byte_count < 0.6 * summary["total_bytes"]
    transfer.assert_copied()


def test_files_that_wait_for_duplicate_chunks_need_no_descriptor(home, download):
    # No chunk is longer, so each file starts with a duplicate.
    prefix = os.urandom(256 << 10)
    download.source.mkdir()
    for index in range(150):
        (download.source / str(index)).write_bytes(prefix + os.urandom(1000))
    result = home.run(*download.get_arguments(), wrapper=["prlimit", "--nofile=100"])
    assert "Too many open files" not in result.stderr
    download.assert_copied()


def test_repeated_content_is_sent_once(transfer):
    content = os.urandom(3_000_000)
    transfer.source.mkdir()
    for name, copy in [("a", content), ("b", content), ("c", b"shifted" + 2 * content),
                       *((f"small-{index}", content[:20_000]) for index in range(50))]:
        (transfer.source / name).write_bytes(copy)
    assert transfer.run()["transferred_bytes"] < 4_500_000
    transfer.assert_copied()


@pytest.mark.parametrize("is_changed", [False, True], ids=["kept", "changed"])
def test_large_new_tree_is_sent_while_it_is_hashed(transfer, is_changed):
    write_texts(transfer.source, {"a-padding": "", "c-leased": "leased"})
    os.truncate(transfer.source / "a-padding", 64 << 20)
    write_random_file(transfer.source / "b-asset", 3_000_000)
    with ThreadPoolExecutor() as executor:
        # The scan cannot end before the lease does.
        with (transfer.source / "c-leased").open() as file:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            run = executor.submit(transfer.run)
            staged_file = transfer.wait_for_partial_file(2_800_000)
            if is_changed:
                overwrite_bytes(staged_file, 1000, b"changed")
        assert 3_000_000 < run.result()["transferred_bytes"] < 4_000_000
    transfer.assert_copied()


def test_readers_that_wait_for_the_network_have_no_thread(office, download):
    write_build(download.source)
    threads = Path(f"/proc/{office.process.pid}/task")
    old_count = len(os.listdir(threads))
    with contextlib.ExitStack() as stack:
        commands = [stack.enter_context(download.start_paused(200_000, paths=["game", str(index)]))
                    for index in range(20)]
        wait_until(lambda: len(os.listdir(threads)) < old_count + 10, "the threads have ended")
        commands[0].finish()
    assert read_texts(download.destination_directory / "0") == read_texts(download.source)


def test_reader_shares_a_snapshot_only_while_that_is_current(office, share, download):
    skip_unless_hashes_are_cached(share)
    for index in range(500):
        write_random_file(download.source / str(index), 10_000)
    time.sleep(CACHEABLE_AGE_S)
    download.run()
    old_size = get_read_size(office)
    download.run()
    assert get_read_size(office) - old_size < 1_000_000
    status = (download.source / "0").stat()
    for change in [lambda path: (overwrite_bytes(path, 0, b"changed"),
                                 os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))),
                   lambda path: path.chmod(0o600), lambda path: os.utime(path.parent, (1, 1)),
                   Path.unlink]:
        change(download.source / "0")
        time.sleep(CACHEABLE_AGE_S)
        download.run(options=["--delete"])
        download.assert_copied()


def test_destination_is_hashed_before_the_header_arrives(office, home, share):
    write_build(share / "game")
    time.sleep(CACHEABLE_AGE_S)
    # The REQUEST of a `put` of the tree "game".
    payload = b"\4\1\6builds\4game\0\0\4game\1" + bytes(64)
    start_size = get_read_size(office)
    with (vantage.Client(home.socket_path) as client,
          client.connect("vantage-share.london", bytes([1, len(payload)]) + payload)):
        wait_until(lambda: get_read_size(office) >= start_size + LARGE_SIZE,
                   "the office has read the old tree")


def test_header_ends_the_hashing_of_an_extra_file(transfer):
    write_build(transfer.source)
    with (write_texts(transfer.destination, {"extra": ""}) / "extra").open("wb") as file:
        file.truncate(1 << 40)
    time.sleep(CACHEABLE_AGE_S)
    try:
        assert transfer.run()["transferred_bytes"] == LARGE_SIZE
    finally:
        (transfer.destination / "extra").unlink()
