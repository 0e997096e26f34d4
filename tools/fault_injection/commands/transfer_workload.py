"""`get` of content that a program on the office keeps changing.

All versions have the same file names and sizes, share most of their bytes, and have one of only
four modification times.
"""

import hashlib
import itertools
import mmap
import os
import random
import shutil
from collections import deque
from pathlib import Path

from fault_injection.commands.history import Kind, Operation
from fault_injection.commands.studio import COMMAND_TIMEOUT_S, FILE_OFFICE, Studio

# Per path in the share, the size of each file. A path that is a lone file has the one entry "".
TREE = {f"part-{index % 3}/file-{index}": 500 * index**2 + 100 for index in range(16)}
LAYOUTS = {"latest": TREE, "rewritten": {"": 1_500_000}}
MODIFICATION_TIMES = range(1_700_000_000, 1_700_000_004)
# They span more than COMMAND_TIMEOUT_S, so no build is deleted while it is being read.
RETAINED_BUILD_COUNT = 200
COMMAND_KILL_PROBABILITY = 0.05


def generate_content(size: int, version: int) -> bytes:
    """A tenth at each end depends on `version`."""
    marker = random.Random(f"{size} {version}").randbytes(size // 10)
    return marker + random.Random(size).randbytes(size - 2 * len(marker)) + marker


def write_file(path: Path, content: bytes, modification_time: int) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    os.utime(path, (modification_time, modification_time))


def write_version(root: Path, layout: dict[str, int], version: int) -> None:
    modification_time = random.Random(version).choice(MODIFICATION_TIMES)
    for name, size in layout.items():
        write_file(root / name, generate_content(size, version), modification_time)


def compute_digest(contents: list[bytes]) -> str:
    """Has a part per file, so that a reader of the history can tell which files differ."""
    return ".".join(hashlib.sha256(content).hexdigest()[:10] for content in contents)


def read_digest(root: Path, layout: dict[str, int]) -> str:
    try:
        return compute_digest([(root / name).read_bytes() for name in layout])
    except OSError as error:
        return str(error)


class TransferWorkload:
    def __init__(self, studio: Studio) -> None:
        self._studio = studio
        self._share = studio.network.get_node_directory(FILE_OFFICE) / "builds"
        self._versions = itertools.count()
        self._builds: deque[Path] = deque()
        studio.mesh.add_table(FILE_OFFICE, "[[share]]", name="builds", path=str(self._share),
                              allow=["*"])
        self._publish_build()
        operation, version = self._start_write("rewritten")
        write_version(self._share / "rewritten", LAYOUTS["rewritten"], version)
        studio.history.record_operation(operation)
        with (self._share / "rewritten").open("r+b") as file:
            self._mapping = mmap.mmap(file.fileno(), 0)

    def change_sources(self, generator: random.Random) -> None:
        """Repoint `latest`, and change `rewritten` through mmap, which updates no timestamp."""
        self._studio.stop_event.wait(generator.uniform(0.5, 3))
        self._publish_build()
        operation, version = self._start_write("rewritten")
        self._mapping[:] = generate_content(len(self._mapping), version)
        self._studio.history.record_operation(operation)

    def run_random_transfer(self, node: str, generator: random.Random) -> None:
        path = generator.choice(list(LAYOUTS))
        is_killed = generator.random() < COMMAND_KILL_PROBABILITY
        self.get_path(node, path, generator.uniform(0.05, 0.5) if is_killed else COMMAND_TIMEOUT_S)
        self._studio.stop_event.wait(generator.uniform(0.02, 0.2))

    def get_path(self, node: str, path: str, timeout_s: float = COMMAND_TIMEOUT_S) -> Operation:
        """The destination keeps what the node's earlier transfers of `path` left there."""
        destination = self._studio.network.get_node_directory(node) / "downloads" / path
        operation = Operation(Kind.GET, node=node, target=self._get_target(path))
        self._studio.run_command(operation, "get", "--quiet", operation.target, destination,
                                 timeout_s=timeout_s)
        operation.content = read_digest(destination, LAYOUTS[path])
        self._studio.history.record_operation(operation)
        return operation

    def _publish_build(self) -> None:
        operation, version = self._start_write("latest")
        self._builds.append(self._share / f"build-{version}")
        write_version(self._builds[-1], TREE, version)
        (self._share / "next").symlink_to(self._builds[-1].name)
        (self._share / "next").replace(self._share / "latest")
        self._studio.history.record_operation(operation)
        if len(self._builds) > RETAINED_BUILD_COUNT:
            shutil.rmtree(self._builds.popleft())

    def _start_write(self, path: str) -> tuple[Operation, int]:
        version = next(self._versions)
        digest = compute_digest([generate_content(size, version)
                                 for size in LAYOUTS[path].values()])
        return Operation(Kind.WRITE_SOURCE, node=FILE_OFFICE, target=self._get_target(path),
                         content=digest), version

    @staticmethod
    def _get_target(path: str) -> str:
        return f"{FILE_OFFICE}:builds/{path}"
