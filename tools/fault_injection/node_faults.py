"""The faults that a node of a running mesh can have."""

import random
import shutil
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from bench.mesh import Mesh
from bench.network import EmulatedNetwork

Action = Callable[[], None]


def copy_state_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    # NAME.state.XXXXXX is a write in progress, which may vanish during the copy.
    shutil.copytree(source, destination, ignore=shutil.ignore_patterns("*.sock", "*.state.*"),
                    dirs_exist_ok=True)


class NodeFaults:
    """Applies and counts faults. An old disk is a node's state at its last save_old_disk()."""

    def __init__(self, network: EmulatedNetwork, mesh: Mesh, generator: random.Random) -> None:
        self.counts: Counter[str] = Counter()
        self._network = network
        self._mesh = mesh
        self._random = generator
        for node in network.local_nodes:
            self.save_old_disk(node)

    def save_old_disk(self, node: str) -> None:
        copy_state_directory(self._mesh.get_state_directory(node), self._get_old_disk(node))

    def apply_fault(self, node: str, fault: str) -> Action:
        """Return the action that repairs the fault."""
        self.count_fault(node, fault)
        inject = self._network.inject_event
        if fault == "small_mtu":
            inject("set_mtu", node=node, mtu=self._random.choice([576, 1280]))
            return lambda: inject("set_mtu", node=node, mtu=1500)
        if fault == "pause":
            inject("pause", node=node)
            return lambda: inject("resume", node=node)
        if fault.startswith("cut"):
            inject("isolate", node=node, direction=fault.partition("_")[2] or "both")
            return lambda: inject("heal", node=node)
        inject("kill", node=node)
        directory = self._mesh.get_state_directory(node)
        if fault == "kill_old_disk":
            copy_state_directory(self._get_old_disk(node), directory)
        elif fault == "kill_empty_disk":
            # A mount point remains.
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir(mode=0o700, exist_ok=True)
            shutil.copy(self._get_old_disk(node) / "identity.key", directory)
        return lambda: inject("restart", node=node)

    def damage_disk(self, node: str) -> Action:
        """Restart the node with some files truncated or altered, but not its identity.

        The repair deletes the damaged NAME.state files and mount records, as the manual says.
        Caches must recover by themselves.
        """
        self.count_fault(node, "kill_damaged_disk")
        self._network.inject_event("kill", node=node)
        # The number of files varies between runs, and must not change the later faults.
        generator = random.Random(self._random.random())
        paths = [path for path in sorted(self._mesh.get_state_directory(node).rglob("*"))
                 if path.is_file() and path.stat().st_size and path.name != "identity.key"
                 and generator.random() < 0.6]
        for path in paths:
            content = path.read_bytes()
            offset = generator.randrange(len(content))
            altered_rest = bytes([content[offset] ^ 0xFF]) + content[offset + 1:]
            path.write_bytes(content[:offset] + generator.choice([b"", altered_rest]))
        self._network.inject_event("restart", node=node)

        def delete_damaged_files() -> None:
            self._network.inject_event("kill", node=node)
            for path in paths:
                if path.suffix in (".state", ".mounts") or path.parent.name == "share-mounts":
                    path.unlink()
            self._network.inject_event("restart", node=node)

        return delete_damaged_files

    def partition_sites(self, site: str, other_sites: list[str]) -> Action:
        """Cut only the paths between `site` and `other_sites`, and return the repair."""
        def set_loss(loss_percent: int) -> None:
            for other_site in other_sites:
                self._network.inject_event("set_path", between=[site, other_site],
                                           loss_percent=loss_percent)

        self.count_fault(site, "partition")
        set_loss(100)
        return lambda: set_loss(0)

    def count_fault(self, node: str, fault: str) -> None:
        self.counts[fault] += 1
        print(f"{time.monotonic():.3f} {fault} {node}", flush=True)

    def _get_old_disk(self, node: str) -> Path:
        return self._network.get_node_directory(node) / "old_state"
