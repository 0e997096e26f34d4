"""An office publishes builds. Homes get and mirror them, and damage the copies that they serve."""

import json
import random
import shutil
import time
from pathlib import Path

from fault_injection.commands.edited_tree_workload import compute_tree_digest, read_files
from fault_injection.commands.history import Kind, Operation
from fault_injection.commands.studio import FILE_OFFICE, OFFICES, Studio
from fault_injection.commands.transfer_workload import write_file

SOURCE = f"{FILE_OFFICE}:builds/latest"
ANYCAST_SOURCE = "any:builds/latest"
# It mirrors SOURCE, and offers the copy in a share of the same name.
MIRROR_OFFICE = OFFICES[1]
# Longer than any fault and the recovery from it, with every home on one uplink.
GET_TIMEOUT_S = 150
KILL_PROBABILITY = 0.15
SUSPENSION_PROBABILITY = 0.1
# They span more than GET_TIMEOUT_S, so no build is deleted while it is being read.
RETAINED_BUILD_COUNT = 20
# The file of a build that holds its index.
INDEX_NAME = "index"
# Only the homes' mirrors have it.
EXCLUDED_NAME = "saves"
MODIFICATION_TIME = 1_700_000_000


def generate_build(index: int) -> dict[str, bytes]:
    """Return about 6 MB, with a manifest that is large enough to travel through a swarm.

    Successive builds share some files, and the middle of another.
    """
    def generate_bytes(key: str, size: int) -> bytes:
        return random.Random(key).randbytes(size)

    files = {f"levels/{number}-{(index + number) // 3}":
             generate_bytes(f"{number} {(index + number) // 3}", 700_000) for number in range(5)}
    files |= {f"small/{number}": generate_bytes(f"small {number} {(index + number) // 4}", 400)
              for number in range(300)}
    marker = generate_bytes(f"marker {index}", 100_000)
    return files | {INDEX_NAME: str(index).encode(), "empty": b"", "duplicate": marker,
                    "program": marker + generate_bytes("program", 1_000_000) + marker,
                    "text": generate_bytes(f"text {index // 2}", 500_000).hex().encode()}


def damage_copy(root: Path, generator: random.Random) -> None:
    """Edit, truncate, replace or delete some of the large files."""
    for path in [*root.glob("levels/*"), root / "program"]:
        action = generator.choice(["keep", "keep", "edit", "truncate", "replace", "delete"])
        if action in ("replace", "delete"):
            path.unlink()
        if action == "replace":
            write_file(path, generator.randbytes(700_000), MODIFICATION_TIME)
        elif action in ("edit", "truncate"):
            with path.open("r+b") as file:
                file.seek(generator.randrange(600_000))
                file.write(b"damaged")
                file.truncate(file.tell() if action == "truncate" else path.stat().st_size)


class ReleaseWorkload:
    def __init__(self, studio: Studio) -> None:
        self._studio = studio
        self._share = studio.network.get_node_directory(FILE_OFFICE) / "builds"
        self._build_count = 0
        self.mirrors = {MIRROR_OFFICE: self._get_directory(MIRROR_OFFICE, "builds") / "latest"}
        for office in (FILE_OFFICE, MIRROR_OFFICE):
            studio.mesh.add_table(office, "[[share]]", name="builds", allow=["*"],
                                  path=str(self._get_directory(office, "builds")))
        self._add_mirror(MIRROR_OFFICE, exclude=[])
        for home in studio.homes[::3]:
            self.mirrors[home] = self._get_directory(home, "mirror")
            (self.mirrors[home] / EXCLUDED_NAME).touch()
            self._add_mirror(home, exclude=[f"/{EXCLUDED_NAME}"])
        self._publish_build()

    def publish_later_build(self, generator: random.Random) -> None:
        if not self._studio.stop_event.wait(generator.uniform(10, 20)):
            self._publish_build()

    def run_random_get(self, node: str, generator: random.Random) -> None:
        """A new copy, an update, or a new copy with --reuse. Each can resume a killed one."""
        self._studio.stop_event.wait(generator.uniform(0, 4))
        destination, other_copy = generator.sample(
            [self._get_directory(node, "copies") / name for name in ("first", "second")], 2)
        if generator.random() < 0.6 and (destination / INDEX_NAME).exists():
            shutil.rmtree(destination)
        options = [f"--reuse={other_copy}"] * (other_copy.exists() and generator.random() < 0.2)
        is_killed = generator.random() < KILL_PROBABILITY
        is_suspended = not is_killed and generator.random() < SUSPENSION_PROBABILITY
        operation = self.get_build(
            node, generator.choice([SOURCE, SOURCE, ANYCAST_SOURCE]), destination, *options,
            timeout_s=generator.uniform(0.1, 3) if is_killed else GET_TIMEOUT_S,
            suspension=(generator.uniform(0, 2), generator.choice([2, 12])) if is_suspended
            else None)
        if operation.succeeded and generator.random() < 0.4:
            damage_copy(destination, generator)

    def get_build(self, node: str, source: str, destination: Path, *options: str,
                  timeout_s: float = GET_TIMEOUT_S,
                  suspension: tuple[float, float] | None = None) -> Operation:
        operation = Operation(Kind.GET, node=node, target=source)
        output = self._studio.run_command(operation, "get", "--json", "--delete", *options, source,
                                          destination, timeout_s=timeout_s, suspension=suspension)
        if operation.succeeded:
            summary = json.loads(output)
            operation.version, operation.peer_byte_count = summary["version"], summary["peer_bytes"]
            operation.content = compute_tree_digest(read_files(destination))
        elif timeout_s < GET_TIMEOUT_S and operation.message.startswith("killed"):
            operation.error = "killed"
        self._studio.history.record_operation(operation)
        return operation

    def observe_mirrors(self, generator: random.Random) -> None:
        """Other programs can see a commit in progress, so this reads only one file."""
        self._studio.stop_event.wait(generator.uniform(0.2, 0.5))
        for node, root in self.mirrors.items():
            if (root / INDEX_NAME).exists():
                self._studio.history.record_operation(
                    Operation(Kind.READ_MIRROR, node=node, version=(root / INDEX_NAME).read_text()))

    def is_mirror_current(self, node: str) -> bool:
        expected_files = generate_build(self._build_count - 1)
        if node != MIRROR_OFFICE:
            expected_files[EXCLUDED_NAME] = b""
        try:
            return read_files(self.mirrors[node]) == expected_files
        except FileNotFoundError:
            return False  # A commit is in progress.

    def _get_directory(self, node: str, name: str) -> Path:
        directory = self._studio.network.get_node_directory(node) / name
        directory.mkdir(exist_ok=True)
        return directory

    def _add_mirror(self, node: str, exclude: list[str]) -> None:
        self._studio.mesh.add_table(node, "[[mirror]]", path=str(self.mirrors[node]), delete=True,
                                    exclude=exclude, **{"from": SOURCE})

    def _publish_build(self) -> None:
        index, files = self._build_count, generate_build(self._build_count)
        for name, content in files.items():
            write_file(self._share / f"build-{index}" / name, content, MODIFICATION_TIME)
        (self._share / "next").symlink_to(f"build-{index}")
        start_time = time.monotonic()
        (self._share / "next").replace(self._share / "latest")
        self._studio.history.record_operation(Operation(
            Kind.WRITE_SOURCE, start_time, node=FILE_OFFICE, target=SOURCE,
            content=compute_tree_digest(files)))
        self._build_count += 1
        shutil.rmtree(self._share / f"build-{index - RETAINED_BUILD_COUNT}", ignore_errors=True)
