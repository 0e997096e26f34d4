"""An update sends only what changed, and reads only what the hash caches lack."""

import random
import re
import subprocess
import time
from pathlib import Path

import pytest
from shares import CACHEABLE_AGE_S, LARGE_SIZE, update_share, write_build, write_random_file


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


def test_office_does_not_read_unchanged_files_again_even_after_a_restart(office, share, download):
    file_system = subprocess.check_output(["stat", "-f", "-c%T", share], text=True).strip()
    if file_system not in ("ext2/ext3", "xfs", "btrfs", "f2fs"):
        pytest.skip(f"hashes are not cached on {file_system}")
    write_build(download.source)
    time.sleep(CACHEABLE_AGE_S)
    download.run()
    office.stop()
    office.start()
    assert download.run()["unchanged_file_count"] == 30
    counters = Path(f"/proc/{office.process.pid}/io").read_text()
    assert int(re.search(r"rchar: (\d+)", counters)[1]) < LARGE_SIZE / 10
