"""Concurrent `get` and `put` of content that keeps changing.

All versions have the same file names and sizes, share most of their bytes, and have one of only
four modification times.
"""

import hashlib
import itertools
import mmap
import os
import queue
import random
import shutil
from collections import deque
from pathlib import Path

from fault_injection.commands.history import Kind, Operation
from fault_injection.commands.studio import COMMAND_TIMEOUT_S, FILE_OFFICE, Studio

# Per path in the share, the size of each file. A path that is a lone file has the one entry "".
TREE = {f"part-{index % 3}/file-{index}": 500 * index**2 + 100 for index in range(16)}
LAYOUTS = {"latest": TREE, "rewritten": {"": 1_500_000}, "uploaded-tree": TREE,
           "uploaded-file": {"": 200_000}, "uploaded-note": {"": 1000}}
PUT_PATHS = [path for path in LAYOUTS if path.startswith("uploaded")]
MODIFICATION_TIMES = range(1_700_000_000, 1_700_000_004)
# They span more than COMMAND_TIMEOUT_S, so no build is deleted while it is being read.
RETAINED_BUILD_COUNT = 200
COMMAND_KILL_PROBABILITY = 0.05


def generate_content(size: int, version: int) -> bytes:
    """A tenth at each end depends on `version`."""
    marker = random.Random(f"{size} {version}").randbytes(size // 10)
    return marker + random.Random(size).randbytes(size - 2 * len(marker)) + marker


def write_version(root: Path, layout: dict[str, int], version: int) -> None:
    modification_time = random.Random(version).choice(MODIFICATION_TIMES)
    for name, size in layout.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(generate_content(size, version))
        os.utime(root / name, (modification_time, modification_time))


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
        # By digest, every put so far.
        self._puts: dict[str, Operation] = {}
        self._observed_digests: dict[str, str] = {}
        self._unacknowledged_puts: queue.Queue[Operation] = queue.Queue()
        studio.mesh.add_table(FILE_OFFICE, "[[share]]", name="builds", path=str(self._share),
                              allow=["*"], allow_write=["*"])
        self._publish_build()
        for path in ["rewritten", *PUT_PATHS]:
            operation, version = self._start_write(Kind.WRITE_SOURCE, FILE_OFFICE, path)
            write_version(self._share / path, LAYOUTS[path], version)
            studio.history.record_operation(operation)
        with (self._share / "rewritten").open("r+b") as file:
            self._mapping = mmap.mmap(file.fileno(), 0)

    def change_sources(self, generator: random.Random) -> None:
        """Repoint `latest`, and change `rewritten` through mmap, which updates no timestamp."""
        self._studio.stop_event.wait(generator.uniform(0.5, 3))
        self._publish_build()
        operation, version = self._start_write(Kind.WRITE_SOURCE, FILE_OFFICE, "rewritten")
        self._mapping[:] = generate_content(len(self._mapping), version)
        self._studio.history.record_operation(operation)

    def run_random_transfer(self, node: str, generator: random.Random) -> None:
        path = generator.choice(list(LAYOUTS))
        is_killed = generator.random() < COMMAND_KILL_PROBABILITY
        is_put = path in PUT_PATHS and generator.random() < 0.6
        transfer = self.put_path if is_put else self.get_path
        transfer(node, path, generator.uniform(0.05, 0.5) if is_killed else COMMAND_TIMEOUT_S)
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

    def put_path(self, node: str, path: str, timeout_s: float = COMMAND_TIMEOUT_S) -> Operation:
        source = self._studio.network.get_node_directory(node) / "uploads" / path
        operation, version = self._start_write(Kind.PUT, node, path)
        write_version(source, LAYOUTS[path], version)
        self._puts[operation.content] = operation
        self._studio.run_command(operation, "put", "--quiet", source, operation.target,
                                 timeout_s=timeout_s)
        self._studio.history.record_operation(operation)
        return operation

    def read_share(self, _: random.Random) -> None:
        """Record each uploaded version that appears on the office's disk.

        A tree's files are replaced one by one, so a direct reader may see a mixture.
        """
        for path in PUT_PATHS:
            operation = Operation(Kind.READ_SHARE, node=FILE_OFFICE, target=self._get_target(path))
            operation.content = read_digest(self._share / path, LAYOUTS[path])
            put = self._puts.get(operation.content)
            if put and self._observed_digests.get(path) != operation.content:
                self._observed_digests[path] = operation.content
                self._unacknowledged_puts.put(put)
                self._studio.history.record_operation(operation)
        self._studio.stop_event.wait(0.01)

    def wait_for_unacknowledged_put(self) -> str | None:
        """Return a node whose put is on the office's disk, but has not returned yet."""
        for _ in range(self._unacknowledged_puts.qsize() + 20):
            try:
                put = self._unacknowledged_puts.get(timeout=10)
            except queue.Empty:
                break
            if not put.end_time:
                return put.node
        return None

    def _publish_build(self) -> None:
        operation, version = self._start_write(Kind.WRITE_SOURCE, FILE_OFFICE, "latest")
        self._builds.append(self._share / f"build-{version}")
        write_version(self._builds[-1], TREE, version)
        (self._share / "next").symlink_to(self._builds[-1].name)
        (self._share / "next").replace(self._share / "latest")
        self._studio.history.record_operation(operation)
        if len(self._builds) > RETAINED_BUILD_COUNT:
            shutil.rmtree(self._builds.popleft())

    def _start_write(self, kind: Kind, node: str, path: str) -> tuple[Operation, int]:
        version = next(self._versions)
        digest = compute_digest([generate_content(size, version)
                                 for size in LAYOUTS[path].values()])
        return Operation(kind, node=node, target=self._get_target(path), content=digest), version

    @staticmethod
    def _get_target(path: str) -> str:
        return f"{FILE_OFFICE}:builds/{path}"
