"""`get --delete --exclude` of a tree whose files are replaced and renamed in place.

Each edit is atomic and makes a new version. Edits come in bursts, so that several fall within one
listing of the tree.
"""

import hashlib
import random
import threading
import time
from pathlib import Path

from fault_injection.commands.history import Kind, Operation
from fault_injection.commands.studio import FILE_OFFICE, Studio
from fault_injection.commands.transfer_workload import generate_content

TARGET = f"{FILE_OFFICE}:edited/tree"
FILE_COUNT = 1000
FILE_SIZE = 200
BURST_EDIT_COUNT = 100
EDIT_INTERVAL_S = 0.001
# Only the destination has it.
EXCLUDED_NAME = "saves"


def compute_tree_digest(files: dict[str, bytes]) -> str:
    digest = hashlib.sha256()
    for name in sorted(files):
        digest.update(name.encode() + b"\0" + files[name])
    return digest.hexdigest()[:16]


def read_files(root: Path) -> dict[str, bytes]:
    return {str(path.relative_to(root)): path.read_bytes()
            for path in root.rglob("*") if path.is_file()}


class EditedTreeWorkload:
    def __init__(self, studio: Studio) -> None:
        self._studio = studio
        self._source = studio.network.get_node_directory(FILE_OFFICE) / "edited" / "tree"
        self._destination = studio.network.get_node_directory(studio.homes[0]) / "edited"
        self._files = {f"initial-{index}": generate_content(FILE_SIZE, -1 - index)
                       for index in range(FILE_COUNT)}
        # Guards the next two, and is held during an edit.
        self._lock = threading.Lock()
        self._edits: list[Operation] = []
        self._edit_indices: dict[str, int] = {}  # By digest.
        self._source.mkdir(parents=True)
        for name, content in self._files.items():
            (self._source / name).write_bytes(content)
        self._append_edit(time.monotonic())
        self._destination.mkdir()
        (self._destination / EXCLUDED_NAME).touch()
        studio.mesh.add_table(FILE_OFFICE, "[[share]]", name="edited",
                              path=str(self._source.parent), allow=["*"])

    def edit_tree(self, generator: random.Random) -> None:
        self._studio.stop_event.wait(generator.uniform(0.5, 2))
        # A rename during a listing fails the command, which would hide a mixture of versions.
        renames_files = generator.random() < 0.2
        for _ in range(BURST_EDIT_COUNT):
            time.sleep(EDIT_INTERVAL_S)
            with self._lock:
                start_time, name = time.monotonic(), generator.choice(list(self._files))
                if renames_files:
                    new_name = f"renamed-{len(self._edits)}"
                    self._files[new_name] = self._files.pop(name)
                    (self._source / name).rename(self._source / new_name)
                else:
                    self._files[name] = generate_content(FILE_SIZE, len(self._edits))
                    self._source.with_name("next").write_bytes(self._files[name])
                    self._source.with_name("next").replace(self._source / name)
                self._append_edit(start_time)

    def get_tree(self, generator: random.Random) -> Operation:
        """Of the many edits, records only the one that the command returned, and the next."""
        self._studio.stop_event.wait(generator.uniform(0, 0.2))
        operation = Operation(Kind.GET, node=self._studio.homes[0], target=TARGET)
        self._studio.run_command(operation, "get", "--quiet", "--delete",
                                 f"--exclude=/{EXCLUDED_NAME}", TARGET, self._destination)
        operation.content = compute_tree_digest(read_files(self._destination))
        with self._lock:
            index = self._edit_indices.get(operation.content, len(self._edits))
            edits = self._edits[index:index + 2]
        for recorded_operation in [*edits, operation]:
            self._studio.history.record_operation(recorded_operation)
        return operation

    def _append_edit(self, start_time: float) -> None:
        digest = compute_tree_digest(self._files | {EXCLUDED_NAME: b""})
        self._edit_indices[digest] = len(self._edits)
        self._edits.append(Operation(Kind.WRITE_SOURCE, start_time, time.monotonic(),
                                     node=FILE_OFFICE, target=TARGET, content=digest))
