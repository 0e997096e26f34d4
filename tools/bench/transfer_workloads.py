"""The trees that bench.transfers copies or updates. Their content is random and incompressible."""

import shutil
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from random import Random

FILES_PER_DIRECTORY = 200
CHANGED_FRACTION = 0.05
BUILD_FILE_SIZE = 400_000
PAGE_SIZE = 4096
WRITE_SIZE = 1 << 24


def list_files(root: Path) -> list[Path]:
    return sorted(path for path in root.rglob("*") if path.is_file())


def write_random_file(path: Path, size: int, generator: Random) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        for offset in range(0, size, WRITE_SIZE):
            file.write(generator.randbytes(min(WRITE_SIZE, size - offset)))


def replace_some_files(path: Path, generator: Random) -> None:
    if generator.random() < CHANGED_FRACTION:
        write_random_file(path, path.stat().st_size, generator)


def overwrite_some_pages(path: Path, generator: Random) -> None:
    with path.open("r+b") as file:
        for offset in range(0, path.stat().st_size - PAGE_SIZE, PAGE_SIZE):
            if generator.random() < CHANGED_FRACTION:
                file.seek(offset)
                file.write(generator.randbytes(PAGE_SIZE))


def insert_bytes(path: Path, generator: Random) -> None:
    """Insert once into each megabyte."""
    content = memoryview(path.read_bytes())
    with path.open("wb") as file:
        for offset in range(0, len(content), 1_000_000):
            part = content[offset:offset + 1_000_000]
            index = generator.randrange(len(part))
            file.write(part[:index])
            file.write(generator.randbytes(int(len(part) * CHANGED_FRACTION)))
            file.write(part[index:])


def rename_and_edit_some_files(path: Path, generator: Random) -> None:
    if generator.random() < CHANGED_FRACTION:
        if generator.random() < 0.5:
            insert_bytes(path, generator)
        path.rename(path.with_stem(generator.randbytes(8).hex()))


@dataclass(frozen=True)
class Workload:
    mean_file_size: int | None  # None for a single file.
    # Turns an old file into the new version. None for a first copy.
    edit_file: Callable[[Path, Random], None] | None = None

    def write_trees(self, source: Path, old_tree: Path, total_size: int) -> None:
        """Write the tree to be sent and, for an update, the version that the receiver has."""
        generator = Random(1)
        file_count = max(total_size // (self.mean_file_size or total_size), 1)
        weights = [generator.lognormvariate(0, 1) for _ in range(file_count)]
        scale = total_size / sum(weights)
        for index, weight in enumerate(weights):
            path = source / f"directory-{index // FILES_PER_DIRECTORY}" / f"asset-{index}.bin"
            write_random_file(path, round(weight * scale), generator)
        if self.edit_file:
            shutil.copytree(source, old_tree)
            for path in list_files(source):
                self.edit_file(path, generator)


WORKLOADS = {
    "build": Workload(BUILD_FILE_SIZE),
    "huge_file": Workload(None),
    "tiny_files": Workload(2000),
    "touched": Workload(BUILD_FILE_SIZE, lambda path, _: path.touch()),
    "replaced": Workload(BUILD_FILE_SIZE, replace_some_files),
    "overwritten": Workload(BUILD_FILE_SIZE, overwrite_some_pages),
    "inserted": Workload(BUILD_FILE_SIZE, insert_bytes),
    "renamed": Workload(BUILD_FILE_SIZE, rename_and_edit_some_files),
    "huge_file_inserted": Workload(None, insert_bytes),
    "tiny_files_replaced": Workload(2000, replace_some_files),
}
