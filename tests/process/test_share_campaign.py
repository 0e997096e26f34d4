"""Uploads under deleted sources, changed mounts, clock steps, and copied and nested shares.

Every file that a put has confirmed, or that a program has written into the share, must afterwards
be current or retained. VANTAGE_SHARE_SEEDS=FIRST:END selects other seeds.
"""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import Node
from disks import mount_directory
from shares import (ThrottledCommand, make_clock_wrapper, read_texts, requires_root,
                    write_random_file, write_texts)

STEP_COUNT = 40
FILE_PATHS = ["a", "b", "maps/c", "art/d", "art/hero/e"]
TARGETS = ["london:builds/game", "london:builds/game/art", "london:art/hero"]
SEEDS = range(*map(int, os.environ.get("VANTAGE_SHARE_SEEDS", "0:1").split(":")))


class Campaign:
    """The share "art" is game/art of "builds". Both are on a disk that is mounted at `root`."""

    def __init__(self, office: Node, home: Node, seed: int, mounts: contextlib.ExitStack) -> None:
        self.office, self.home = office, home
        self.random = random.Random(seed)
        self.directory = office.cluster.directory
        self.indexes = itertools.count()
        self.disk = self.directory / "disk"
        (self.disk / "0/game/art").mkdir(parents=True)
        self.mount_point = self.directory / "mount"
        self.mounts = mounts
        self.mount_disk()
        self.root = self.mount_point / "0"
        self.has_sweeping_share = False
        self.configure_shares()
        self.protected_texts: set[str] = set()
        self.copy = self.directory / "copy"

    def mount_disk(self) -> None:
        self.mounts.enter_context(mount_directory(["mount", "--bind", self.disk], self.mount_point))

    def configure_shares(self) -> None:
        shares = [("builds", self.root, 7), ("art", self.root / "game/art", 90)]
        if self.has_sweeping_share:
            shares.append(("scratch", self.random.choice([self.mount_point, self.root]), 0))
        self.office.config["share"] = [
            {"name": name, "path": str(path), "allow": ["*"], "allow_write": ["*"],
             "retention_days": days} for name, path, days in shares]

    def create_source(self) -> Path:
        paths = {"art/d", *self.random.sample(FILE_PATHS, 2)}
        return write_texts(self.directory / f"source-{next(self.indexes)}",
                           {path: f"text-{next(self.indexes)}" for path in sorted(paths)})

    def select_put_arguments(self, source: Path) -> list[str]:
        return ["put", *self.random.choice([[], ["--delete"]]), "--retry-timeout", "20",
                str(source), self.random.choice(TARGETS)]

    def put_tree(self) -> None:
        source = self.create_source()
        if self.home.run(*self.select_put_arguments(source), expected_code=None).returncode == 0:
            self.protected_texts |= set(read_texts(source).values())

    @contextlib.contextmanager
    def pause_put(self) -> Iterator[Path]:
        """Yields the source of a put that has sent a part of its data."""
        source = self.create_source()
        texts = set(read_texts(source).values())
        write_random_file(source / "large", 3_000_000)
        with contextlib.closing(ThrottledCommand(self.home,
                                                 self.select_put_arguments(source))) as command:
            command.advance(self.random.choice([1, 1_000_000]))
            yield source
            command.finish(expected_code=None)
            if command.process.returncode == 0:
                self.protected_texts |= texts

    def write_unobserved_file(self) -> None:
        with self.pause_put():
            path = self.random.choice(["game", "game/art", "game/art/hero"])
            text = f"text-{next(self.indexes)}"
            write_texts(self.root / path, {text: text})
            self.protected_texts.add(text)

    def delete_source(self) -> None:
        with self.pause_put() as source:
            shutil.rmtree(source)

    def kill_office(self) -> None:
        with self.pause_put():
            self.office.stop(signal.SIGKILL)
            self.office.start()

    def unmount_disk(self) -> None:
        """The bare mount point has the shares' directories, as after a careless mkdir."""
        bare_root = self.root / "game/art"
        with self.pause_put():
            self.mounts.close()
            bare_root.mkdir(parents=True, exist_ok=True)
            self.put_tree()
            self.update_copy()
        self.mount_disk()

    def update_copy(self) -> None:
        """A get --delete may drop only what the share has displaced."""
        old_texts = set(read_texts(self.copy).values())
        self.home.run("get", "--delete", "--retry-timeout", "1", "london:builds/game", self.copy,
                      expected_code=None)
        game = self.disk / self.root.name / "game"
        assert old_texts & set(read_texts(game).values()) <= set(read_texts(self.copy).values())

    def step_clock(self) -> None:
        with self.pause_put():
            self.office.stop(signal.SIGKILL)
            offset = self.random.choice(["-400d", "-30d", "+8d", "+400d"])
            self.office.start(make_clock_wrapper(offset), waits_until_ready=False)
            # A start sweeps every share.
            time.sleep(1)
            self.office.stop(signal.SIGKILL)
            self.office.start()

    def copy_share(self) -> None:
        command = self.random.choice(['cp -a "$0/." "$1"', 'cp -r "$0/." "$1"',
                                      'tar -C "$0" -c . | tar -C "$1" -x'])
        with self.pause_put():
            self.office.stop(signal.SIGKILL)
            (root := self.mount_point / str(next(self.indexes))).mkdir()
            subprocess.run(["sh", "-c", command, self.root, root], check=True)
            shutil.rmtree(self.root)
            self.root = root
            self.configure_shares()
            self.office.start()

    def toggle_sweeping_share(self) -> None:
        """It retains nothing, and contains the others."""
        self.has_sweeping_share ^= True
        self.configure_shares()
        self.office.reload()

    def run_step(self) -> None:
        self.random.choice([self.put_tree, self.put_tree, self.put_tree, self.update_copy,
                            self.write_unobserved_file, self.delete_source, self.kill_office,
                            self.unmount_disk, self.step_clock, self.copy_share,
                            self.toggle_sweeping_share])()

    def read_available_texts(self) -> set[str]:
        """Returns the current texts, and those that `get --before` delivers."""
        texts = set(read_texts(self.root).values())
        for share in ("builds", "art"):
            history = self.home.run("history", "--json", f"london:{share}")
            for commit in json.loads(history.stdout)["commits"]:
                copy = self.directory / f"before-{next(self.indexes)}"
                self.home.run("get", "--before", commit["id"], f"london:{share}", copy,
                              expected_code=None)
                texts |= set(read_texts(copy).values())
        return texts


@requires_root
@pytest.mark.parametrize("seed", SEEDS)
def test_confirmed_and_unobserved_files_stay_current_or_retained(cluster, office, home, seed):
    with contextlib.ExitStack() as mounts:
        campaign = Campaign(office, home, seed, mounts)
        cluster.start()
        campaign.put_tree()
        for _ in range(STEP_COUNT):
            campaign.run_step()
        assert len(campaign.protected_texts) > STEP_COUNT
        assert campaign.protected_texts - campaign.read_available_texts() == set()
        for name in ("london:builds/game", "london:art/hero"):
            home.run("put", campaign.create_source(), name)
