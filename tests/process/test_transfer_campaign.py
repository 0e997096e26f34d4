"""Overlapping transfers with random paths, patterns, modes, users and disk write errors.

The share is checked after a remount. VANTAGE_CAMPAIGN_SEEDS sets the number of seeds.
"""

import contextlib
import dataclasses
import os
import random
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from cluster import TIMEOUT, VANTAGE, wait_until
from disks import create_thin_volume, requires_loop_devices
from shares import (STAGING_PATTERN, WITHOUT_CAPABILITIES, ThrottledCommand, add_share,
                    allow_group_access, make_user_wrapper, write_random_file, write_texts)

FILES = ["a/x", "a/y", "b/x", "b/y"]
PATTERNS = [".*", "*-*", "[!abxy]*", "y", ".git"]
ROUND_COUNT = 6


@dataclasses.dataclass
class Write:
    """One command, which copies `path` of the tree `source` to the same path of `tree`."""

    source: Path
    tree: Path
    path: str
    pattern: str
    exit_code: int | None = None

    def list_files(self):
        return [name for name in FILES if name.startswith(self.path)
                and not name.endswith(self.pattern)]

    def get_arguments(self, operation="put"):
        paths = ([self.source / self.path, f"london:builds/{Path(self.tree.name, self.path)}"]
                 if operation == "put" else
                 [f"london:sources/{Path(self.source.name, self.path)}", self.tree / self.path])
        return [operation, "--delete", "--exclude", self.pattern, *paths]


def find_lost_files(writes):
    """`writes` are in the order of arrival. Only a later one may replace a confirmed one."""
    lost_files = []
    for index, write in enumerate(writes):
        for name in write.list_files() if write.exit_code == 0 else []:
            if (write.tree / name).read_bytes() not in [
                    (later.source / name).read_bytes() for later in writes[index:]
                    if name in later.list_files()]:
                lost_files.append(write.source / name)
    return lost_files


def wait_for_staged_size(tree, min_size):
    """Returns a staged file of at least `min_size` bytes."""
    def find_staged_file():
        with contextlib.suppress(FileNotFoundError):
            return next((path for path in tree.rglob(f"{STAGING_PATTERN}/*")
                         if path.stat().st_size >= min_size), None)
    return wait_until(find_staged_file, f"{min_size} bytes are staged")


def create_writes(generator, tree, source_directory):
    write_texts(tree, dict.fromkeys(FILES, "initial"))
    tree.chmod(generator.choice([0o775, 0o2775, 0o3775, 0o1777]))
    for name in "ab":
        (tree / name).chmod(generator.choice([0o775, 0o2770, 0o777]))
    writes = [Write(source_directory / f"{tree.name}-{index}", tree,
                    generator.choice(["", "", "a", "a/x", "b"]), generator.choice(PATTERNS))
              for index in range(generator.randint(1, 4))]
    for write in writes:
        for name in FILES:
            write_random_file(write.source / name, 6_000_000 if write is writes[0] else 1000)
    return writes


def run_round(generator, home, volume, writes):
    """The later `writes` arrive one by one while the first is running."""
    first, *later_writes = writes
    event = generator.choice(["none", "other_user", "kill", "write_error"])
    arguments = ((first.get_arguments("get"), make_user_wrapper(12345)) if event == "other_user"
                 else (first.get_arguments(), ()))
    processes = []
    with contextlib.ExitStack() as stack:
        command = stack.enter_context(contextlib.closing(
            ThrottledCommand(home, [*arguments[0], "--quiet"], arguments[1])))
        command.advance(1_000_000)
        staged_file = wait_for_staged_size(first.tree, 100_000)
        if event == "write_error":
            with volume.fail_writes(staged_file):
                command.advance(2_500_000)
                wait_for_staged_size(first.tree, 2_500_000)
        for write in later_writes:
            process = stack.enter_context(subprocess.Popen(
                [VANTAGE, *write.get_arguments(), "--config", home.config_path],
                stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True))
            stack.callback(process.kill)
            # It has arrived once it waits or exits.
            any("another transfer is writing" in line for line in process.stderr)
            processes.append(process)
        if event in ("kill", "write_error"):
            command.process.kill()
        command.remove_limit()
        for write, process in zip(writes, [command.process, *processes]):
            print(event, write, process.communicate(timeout=TIMEOUT)[1])
            write.exit_code = process.returncode
    if event == "write_error":
        home.run(*first.get_arguments())
        writes.append(dataclasses.replace(first, exit_code=0))


@requires_loop_devices
@pytest.mark.parametrize("seed", range(int(os.environ.get("VANTAGE_CAMPAIGN_SEEDS", 4))))
def test_no_confirmed_transfer_is_lost(office, home, tmp_path, monkeypatch, seed):
    generator = random.Random(seed)
    source_directory = tmp_path / "sources"
    allow_group_access(home.state_directory)
    monkeypatch.setattr("shares.VANTAGE", shutil.copy(VANTAGE, tmp_path))
    with create_thin_volume(tmp_path) as volume:
        add_share(office, volume.directory)
        office.config["share"].append({"name": "sources", "path": str(source_directory),
                                       "allow": ["*"]})
        for index in range(ROUND_COUNT):
            writes = create_writes(generator, volume.directory / f"tree{index}", source_directory)
            office.start(WITHOUT_CAPABILITIES)
            home.start()
            run_round(generator, home, volume, writes)
            for node in (office, home):
                node.stop(signal.SIGKILL)
            volume.remount()
            assert find_lost_files(writes) == []
            assert {write.exit_code for write in writes} <= {0, -signal.SIGKILL}
            for directory in (writes[0].tree, source_directory):
                shutil.rmtree(directory)
