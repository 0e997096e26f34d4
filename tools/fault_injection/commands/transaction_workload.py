"""Overlapping `put` and `get` commands, with random paths, preconditions and `--delete`.

Each tree of the share gets OPERATION_COUNT_PER_TREE commands, which bounds the checker's search.
Then a user reads the tree and everything that the share has retained of it.
"""

import contextlib
import hashlib
import itertools
import json
import random
import re
import shutil
import threading
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from fault_injection.commands.edited_tree_workload import read_files
from fault_injection.commands.history import Kind, Operation
from fault_injection.commands.studio import COMMAND_TIMEOUT_S, FILE_OFFICE, Studio
from fault_injection.commands.transfer_workload import (COMMAND_KILL_PROBABILITY,
                                                        MODIFICATION_TIMES, generate_content,
                                                        write_file)

FILE_SIZES = {"note": 100, "a/x": 1000, "a/y": 100_000, "a/deep/z": 3000, "b/x": 1000,
              "b/y": 30_000}
PUT_PATHS = ["", "", "", "a", "b", "a/deep", "a/x"]
GET_PATHS = ["", "", "a", "b"]
OPERATION_COUNT_PER_TREE = 24
DISK_SIZE = "128M"
SUSPENSION_PROBABILITY = 0.05
# The second exceeds the time for which a transfer waits for an earlier one without progress.
SUSPENSION_DURATIONS_S = [2, 12]
AUDIT_TIMEOUT_S = 180


def compute_digests(directory: Path, path: str) -> dict[str, str]:
    """`directory` is a copy of `path`. The keys are relative to the tree's root."""
    files = read_files(directory) if directory.is_dir() else {"": directory.read_bytes()}
    return {str(Path(path, name)): hashlib.sha256(content).hexdigest()[:10]
            for name, content in files.items()}


class TransactionWorkload:
    def __init__(self, studio: Studio, exit_stack: contextlib.ExitStack) -> None:
        """`exit_stack` unmounts the share's disk."""
        self._studio = studio
        self._share = studio.network.get_node_directory(FILE_OFFICE) / "uploads"
        self._indexes = itertools.count()
        # Guards the next four.
        self._lock = threading.Lock()
        self._started_count = 0
        self._finished_counts: Counter[str] = Counter()
        self._running_puts: dict[Path, Operation] = {}  # By source.
        # By target and path, the latest command that has reported a version.
        self._versions: dict[tuple[str, str], Operation] = {}
        studio.mount_share(self._share, DISK_SIZE, exit_stack)

    def run_random_transfer(self, node: str, user: int, generator: random.Random) -> None:
        """Each `user` of `node` has its own destinations, which keep what earlier gets left."""
        with self._lock:
            target = self._get_current_target()
            self._started_count += 1
        timeout_s = (generator.uniform(0.05, 0.6) if generator.random() < COMMAND_KILL_PROBABILITY
                     else COMMAND_TIMEOUT_S)
        if generator.random() < 0.6:
            self._put_path(self._draw_put(node, target, generator), generator, timeout_s)
        else:
            self._get_path(node, user, target, generator.choice(GET_PATHS), timeout_s)
        with self._lock:
            self._finished_counts[target] += 1
            is_last = self._finished_counts[target] == OPERATION_COUNT_PER_TREE
        if is_last:
            self._audit_tree(node, user, target)
        self._studio.stop_event.wait(generator.uniform(0, 0.3))

    def finish_last_tree(self) -> Operation:
        """Call it after the users have stopped. Return a put that has no reason to fail."""
        node, target = self._studio.homes[0], self._get_current_target()
        put = self._put_path(Operation(Kind.PUT, node=node, target=target, deletes=True))
        self._audit_tree(node, 0, target)
        return put

    @contextlib.contextmanager
    def fill_disk(self) -> Iterator[None]:
        operation, filler = Operation(Kind.FILL_DISK), self._share / "filler"
        with contextlib.suppress(OSError), filler.open("wb", buffering=0) as file:
            while True:
                file.write(bytes(1 << 20))
        yield
        filler.unlink(missing_ok=True)
        self._studio.history.record_operation(operation)

    def wait_for_unacknowledged_put(self) -> str | None:
        """Return a node whose put has changed the office's disk, but has not returned yet."""
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            with self._lock:
                puts = list(self._running_puts.values())
            for put in puts:
                tree = self._share / Path(put.target).name
                with contextlib.suppress(OSError):
                    if put.files.items() <= compute_digests(tree, "").items() and not put.end_time:
                        return put.node
            time.sleep(0.005)
        return None

    def _get_current_target(self) -> str:
        return f"{FILE_OFFICE}:uploads/tree-{self._started_count // OPERATION_COUNT_PER_TREE}"

    def _draw_put(self, node: str, target: str, generator: random.Random) -> Operation:
        put = Operation(Kind.PUT, node=node, target=target, path=generator.choice(PUT_PATHS),
                        deletes=generator.random() < 0.4)
        with self._lock:
            earlier = self._versions.get((target, put.path))
        precondition = generator.choice(["", "", "force", "absent", "version", "version"])
        if precondition == "force":
            put.precondition = "--force"
        elif precondition == "absent":
            put.precondition, put.required_files = "--if-absent", {}
        elif precondition == "version" and earlier:
            put.precondition, put.required_files = f"--if-version={earlier.version}", earlier.files
        return put

    def _put_path(self, put: Operation, generator: random.Random | None = None,
                  timeout_s: float = COMMAND_TIMEOUT_S) -> Operation:
        """Without `generator`, it has every file and is not suspended."""
        index = next(self._indexes)
        root = self._studio.network.get_node_directory(put.node) / f"source-{index}"
        names = [name for name in FILE_SIZES if Path(name).is_relative_to(put.path)]
        suspension = None
        if generator:
            names = generator.sample(names, generator.randint(1, len(names)))
            if generator.random() < SUSPENSION_PROBABILITY:
                suspension = generator.uniform(0.05, 0.4), generator.choice(SUSPENSION_DURATIONS_S)
        for name in names:
            # The first file identifies the put. Others may equal those of other puts.
            is_common = generator and name != names[0] and generator.random() < 0.3
            write_file(root / name, generate_content(FILE_SIZES[name], -1 if is_common else index),
                       random.Random(index).choice(MODIFICATION_TIMES))
        put.files, put.start_time = compute_digests(root, ""), time.monotonic()
        with self._lock:
            self._running_puts[root] = put
        options = ["--delete"] * put.deletes + [put.precondition] * bool(put.precondition)
        output = self._studio.run_command(
            put, "put", "--json", *options, root / put.path, str(Path(put.target, put.path)),
            timeout_s=timeout_s, suspension=suspension)
        with self._lock:
            del self._running_puts[root]
        shutil.rmtree(root)
        return self._record_transfer(put, output)

    def _get_path(self, node: str, user: int, target: str, path: str,
                  timeout_s: float = COMMAND_TIMEOUT_S, allows_empty: bool = False) -> Operation:
        destination = self._studio.network.get_node_directory(node) / f"copy-{user}-{path}"
        get = Operation(Kind.GET_TREE, node=node, target=target, path=path)
        source = str(Path(target, path))
        options = ["--json", "--delete"] + ["--allow-empty-source"] * allows_empty
        output = self._studio.run_command(get, "get", *options, source, destination,
                                          timeout_s=timeout_s)
        if get.succeeded:
            get.files = compute_digests(destination, path)
        elif f'"{source.partition(":")[2]}": No such file' in get.message:
            get.succeeded = True
        return self._record_transfer(get, output)

    def _record_transfer(self, operation: Operation, output: str) -> Operation:
        if not operation.succeeded:
            last_line = operation.message.rpartition("\n")[2]
            match = re.search(r"(?:^|error: )(\w+): ", last_line.removeprefix("vantage: "))
            operation.error = match[1] if match else "unknown"
        elif output:
            operation.version = json.loads(output)["version"]
            with self._lock:
                self._versions[operation.target, operation.path] = operation
        self._studio.history.record_operation(operation)
        return operation

    def _audit_tree(self, node: str, user: int, target: str) -> None:
        """Faults continue meanwhile, so it repeats what fails."""
        deadline = time.monotonic() + AUDIT_TIMEOUT_S
        while time.monotonic() < deadline:
            # If all puts have failed, the tree can consist of the parents that they created.
            get = self._get_path(node, user, target, "", allows_empty=True)
            if "is incomplete" in get.message and not get.succeeded:
                self._put_path(Operation(Kind.PUT, node=node, target=target, deletes=True))
            elif get.succeeded and (not get.files or self._read_retained_data(node, target)):
                return
            time.sleep(0.5)
        self._studio.history.record_operation(Operation(
            Kind.RECOVER, succeeded=False, message=f"{target} or its history cannot be read"))

    def _read_retained_data(self, node: str, target: str) -> bool:
        listing = Operation(Kind.GET_BEFORE, node=node)
        output = self._studio.run_command(listing, "history", "--json", target)
        commits = json.loads(output)["commits"] if listing.succeeded else []
        for commit in commits:
            destination = self._studio.network.get_node_directory(node) / f"before-{commit['id']}"
            get = Operation(Kind.GET_BEFORE, node=node, target=target)
            self._studio.run_command(get, "get", "--quiet", f"--before={commit['id']}", target,
                                     destination)
            get.files = compute_digests(destination, "") if get.succeeded else {}
            shutil.rmtree(destination, ignore_errors=True)
            self._record_transfer(get, "")
            if not get.succeeded and "replaced and deleted nothing" not in get.message:
                return False
        # Nothing reads the tree's history again, and a long run would fill the disk with it.
        for commit in commits:
            shutil.rmtree(self._share / ".vantage-partial-history" / commit["id"],
                          ignore_errors=True)
        return listing.succeeded
