"""The [release] workload: writes the build, runs each node's fetch and verifies every copy."""

import hashlib
import math
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from statistics import NormalDist
from typing import Self

from bench.programs import Json
from bench.scenario import ReleaseSpec
from bench.systems import System
from bench.transfer_workloads import list_files, write_random_file

RAW_RESULTS_VERSION = 2
# The values of testbed::Outcome.
SUCCESS, FAILED, CORRUPT = 0, 1, 3
# 36 MB in 300 files have a median of 7 KB, and the largest has 10 MB.
FILE_SIZE_SIGMA = 2.5
FILES_PER_DIRECTORY = 50
# Syncing the copies of all nodes to one disk would measure that disk.
DEFAULT_COPY_DIRECTORY = Path("/dev/shm")


def write_build(directory: Path, spec: ReleaseSpec, seed: int) -> None:
    """Write random files whose sizes are the quantiles of a log-normal distribution."""
    weights = [math.exp(NormalDist(0, FILE_SIZE_SIGMA).inv_cdf((index + 0.5) / spec.file_count))
               for index in range(spec.file_count)]
    scale = spec.size / sum(weights)
    sizes = [int(weight * scale) for weight in weights]
    sizes[-1] += spec.size - sum(sizes)
    generator = Random(seed)
    generator.shuffle(sizes)
    for index, size in enumerate(sizes):
        path = directory / f"directory-{index // FILES_PER_DIRECTORY}" / f"asset-{index}.bin"
        write_random_file(path, size, generator)


def hash_files(root: Path) -> dict[Path, bytes]:
    digests = {}
    for path in list_files(root):
        with path.open("rb") as file:
            digests[path.relative_to(root)] = hashlib.file_digest(file, "sha256").digest()
    return digests


class Release:
    """A context manager that ends the fetches and deletes the copies."""

    def __init__(self, system: System, spec: ReleaseSpec,
                 copy_directory: Path = DEFAULT_COPY_DIRECTORY) -> None:
        self._system = system
        self._network = system.network
        self._start_times_s = {node: start_s for node, start_s in spec.start_times_s.items()
                               if node in system.local_nodes}
        build = self._network.directory / "release" / "build"
        write_build(build, spec, self._network.scenario.seed)
        self._expected_digests = hash_files(build)
        self._copies = tempfile.TemporaryDirectory(prefix="vantage-release-", dir=copy_directory)
        self._commands = system.prepare_release(
            spec, build, {node: self._get_copy(node) for node in self._start_times_s})
        self._executor = ThreadPoolExecutor(len(self._commands) + 1)
        self._lock = threading.Lock()
        self._is_stopped = threading.Event()
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        # The exit status and the scenario's time in nanoseconds, by node.
        self._exits: dict[str, tuple[int, int]] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_fetches()
        self._copies.cleanup()

    def start_fetches(self, origin_ns: int) -> None:
        """`origin_ns` is the scenario's time zero on the monotonic clock."""
        for node in self._commands:
            self._executor.submit(self._run_fetch, node, origin_ns)

    def get_fetch_pid(self, node: str) -> int | None:
        """Return None unless the node's fetch is running."""
        process = self._processes.get(node)
        return process.pid if process and process.returncode is None else None

    def is_finished(self, has_pending_events: bool) -> bool:
        """Return whether each local fetch has ended, or is on a node that stays down."""
        return all(
            node in self._exits
            or not (has_pending_events or self._network.daemons[node][0].is_responsive())
            for node in self._commands)

    def collect_results(self) -> Json:
        """End the fetches, and return raw results. Hashing earlier would disturb the run."""
        self._stop_fetches()
        fetches = [[self._network.scenario.nodes[node].index,
                    {"outcome": self._verify_copy(node) if status == 0 else FAILED,
                     "finish": finish_ns}] for node, (status, finish_ns) in self._exits.items()]
        return {"version": RAW_RESULTS_VERSION, "fetches": fetches, "tracks_packet_loss": False,
                **{key: [] for key in ("requests", "idle", "bulk", "sent_bytes", "event_nodes",
                                       "machines")}}

    def _get_copy(self, node: str) -> Path:
        return Path(self._copies.name) / node / "build"

    def _verify_copy(self, node: str) -> int:
        return SUCCESS if hash_files(self._get_copy(node)) == self._expected_digests else CORRUPT

    def _run_fetch(self, node: str, origin_ns: int) -> None:
        self._is_stopped.wait(self._start_times_s[node] + (origin_ns - time.monotonic_ns()) / 1e9)
        with self._lock, (self._network.get_node_directory(node) / "fetch.log").open("wb") as log:
            if self._is_stopped.is_set():
                return
            # Linux divides the CPU among sessions, and each daemon has its own.
            process = subprocess.Popen(
                ["setpriv", "--pdeathsig=KILL",
                 *self._network.wrap_command(node, self._commands[node])],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
            self._processes[node] = process
        status = process.wait()
        if not self._is_stopped.is_set():
            self._exits[node] = status, time.monotonic_ns() - origin_ns

    def _stop_fetches(self) -> None:
        with self._lock:
            self._is_stopped.set()
            for process in self._processes.values():
                process.kill()
        self._executor.shutdown()
