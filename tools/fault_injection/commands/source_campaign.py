"""Fault campaign for `--delete` while sources are replaced and disks are unmounted. Needs root.

Every build has all the files of the earlier ones. So a destination that equals a published build
has every file that a transfer has confirmed, and no other outcome is correct.
"""

import contextlib
import functools
import hashlib
import itertools
import random
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from bench.network import EmulatedNetwork
from bench.programs import run_checked
from bench.scenario import Scenario
from fault_injection.commands.campaign import Step, run_users
from fault_injection.commands.checker import check_history
from fault_injection.commands.command_line import run_command_line
from fault_injection.commands.history import Kind, Operation
from fault_injection.commands.studio import FILE_OFFICE, Studio
from fault_injection.node_faults import NodeFaults

INITIAL_FILE_COUNT = 20
# Hashing it makes the readers queue. Its content is equal in all builds.
PACKAGE_NAME = "0.pak"
PACKAGE_SIZE = 40 << 20
DISK_NAME = "shots"


def compute_digest(*roots: Path) -> str:
    """Covers the small files directly in each of `roots`."""
    files = [(index, path.name, path.read_text()) for index, root in enumerate(roots)
             for path in sorted(root.glob("*.txt"))]
    return f"{len(files)} files {hashlib.sha256(repr(files).encode()).hexdigest()[:16]}"


class Publisher:
    """Publishes builds behind `latest`, and then deletes the previous one, file by file."""

    def __init__(self, studio: Studio, directory: Path, target: str, package_size: int) -> None:
        self.latest, self.target = directory / "latest", target
        self._studio = studio
        self._package_size = package_size
        self._versions = itertools.count()
        self._publish_build()

    def replace_build(self, generator: random.Random) -> None:
        self._studio.stop_event.wait(generator.uniform(0.3, 1.5))
        previous = self.latest.resolve()
        self._publish_build()
        paths = sorted(previous.rglob("*.txt"))
        for path in generator.sample(paths, generator.randint(1, len(paths))):
            path.unlink()
        self._studio.stop_event.wait(generator.choice([0, 0.5, 1]))
        shutil.rmtree(previous)

    def _publish_build(self) -> None:
        version = next(self._versions)
        build = self.latest.with_name(f"build-{version}")
        (build / DISK_NAME).mkdir(parents=True)
        for index in range(INITIAL_FILE_COUNT + version):
            (build / generate_path(index)).write_text(str(index))
        (build / "version.txt").write_text(str(version))
        with (build / PACKAGE_NAME).open("wb") as file:
            file.truncate(self._package_size)
        operation = Operation(Kind.WRITE_SOURCE, target=self.target,
                              content=compute_digest(build, build / DISK_NAME))
        build.with_name("next").symlink_to(build.name)
        build.with_name("next").replace(self.latest)
        self._studio.history.record_operation(operation)


def generate_path(index: int) -> Path:
    return Path(DISK_NAME if index % 2 else "", f"{index}.txt")


class Disk:
    """A file system in a share. `content` shows it even while it is not mounted there."""

    def __init__(self, mount_point: Path, content: Path, exit_stack: contextlib.ExitStack) -> None:
        self.mount_point, self.content = mount_point, content
        for path in (mount_point, content):
            path.mkdir(parents=True)
        run_checked(["mount", "--make-private", "-t", "tmpfs", "tmpfs", content])
        exit_stack.callback(run_checked, ["umount", "--lazy", content])
        self._mount_directory(content)
        exit_stack.callback(self._unmount_directory)

    @contextlib.contextmanager
    def remove_disk(self, leaves_volume: bool) -> Iterator[None]:
        """With `leaves_volume`, another directory is mounted instead, as in a container."""
        substitute = self.content.with_suffix(".bare")
        substitute.mkdir(exist_ok=True)
        self._unmount_directory()
        if leaves_volume:
            self._mount_directory(substitute)
        yield
        if leaves_volume:
            self._unmount_directory()
        self._mount_directory(self.content)

    def _mount_directory(self, directory: Path) -> None:
        run_checked(["mount", "--bind", directory, self.mount_point])

    def _unmount_directory(self) -> None:
        run_checked(["umount", "--lazy", self.mount_point])


class SourceWorkload:
    """Homes get `latest` and `project`, and one of them puts its own `latest` to `archive`."""

    def __init__(self, studio: Studio, exit_stack: contextlib.ExitStack) -> None:
        self._studio = studio
        office_directory = studio.network.get_node_directory(FILE_OFFICE)
        self._share = office_directory / "builds"
        self.disks = {
            name: Disk(self._share / name / DISK_NAME, office_directory / name, exit_stack)
            for name in ("project", "archive")}
        self.office_builds = Publisher(studio, self._share, self._get_target("latest"),
                                       PACKAGE_SIZE)
        self.home_builds = Publisher(studio, studio.network.get_node_directory(studio.homes[0]),
                                     self._get_target("archive"), package_size=0)
        project = self._share / "project"
        shutil.copytree(self.office_builds.latest, project, dirs_exist_ok=True)
        studio.history.record_operation(Operation(
            Kind.WRITE_SOURCE, target=self._get_target("project"),
            content=compute_digest(project, project / DISK_NAME)))
        studio.mesh.add_table(FILE_OFFICE, "[[share]]", name="builds", path=str(self._share),
                              allow=["*"], allow_write=["*"], peer_distribution=False)

    def touch_project(self, generator: random.Random) -> None:
        """Makes the office hash the package again, which leaves time to unmount its disk."""
        self._studio.stop_event.wait(generator.uniform(0.5, 2))
        (self._share / "project" / PACKAGE_NAME).touch()

    def get_tree(self, node: str, path: str, generator: random.Random) -> Operation:
        self._studio.stop_event.wait(generator.uniform(0, 0.2))
        copy = self._studio.network.get_node_directory(node) / f"copy-{path}"
        return self._run_transfer(node, path, ["get", self._get_target(path), copy],
                                  [copy, copy / DISK_NAME])

    def put_tree(self, generator: random.Random) -> Operation:
        """The only writer of `archive`, so it can then read the office's disks."""
        self._studio.stop_event.wait(generator.uniform(0, 0.2))
        return self._run_transfer(self._studio.homes[0], "archive",
                                  ["put", self.home_builds.latest, self._get_target("archive")],
                                  [self._share / "archive", self.disks["archive"].content])

    def _run_transfer(self, node: str, path: str, arguments: list[str | Path],
                      roots: list[Path]) -> Operation:
        """Records it as a read of the published builds, whichever way it has copied one."""
        operation = Operation(Kind.GET, node=node, target=self._get_target(path))
        self._studio.run_command(operation, *arguments, "--quiet", "--delete", "--force")
        operation.content = compute_digest(*roots) if operation.succeeded else ""
        self._studio.history.record_operation(operation)
        return operation

    @staticmethod
    def _get_target(path: str) -> str:
        return f"{FILE_OFFICE}:builds/{path}"


def run_round(studio: Studio, workload: SourceWorkload, faults: NodeFaults,
              generator: random.Random) -> None:
    """Unmounts each disk a few times, and then interrupts a node."""
    for _ in range(3):
        time.sleep(generator.uniform(0.5, 1.5))
        with contextlib.ExitStack() as repairs:
            for disk in workload.disks.values():
                repairs.enter_context(disk.remove_disk(leaves_volume=generator.random() < 0.3))
            time.sleep(generator.uniform(0.1, 1))
    node = generator.choice([FILE_OFFICE, *studio.homes])
    repair = faults.apply_fault(node, generator.choice(["kill", "pause", "cut"]))
    time.sleep(generator.uniform(0.5, 2))
    repair()
    studio.mesh.wait_until_ready(node)


def run_campaign(directory: Path, round_count: int, seed: int, binary: Path) -> list[Operation]:
    """Return the history. `seed` selects the faults, but not their interleaving."""
    scenario, generator = Scenario(Path(__file__).with_name("topology.toml")), random.Random(seed)
    with contextlib.ExitStack() as stack, EmulatedNetwork(scenario, directory) as network:
        studio = Studio(network, binary)
        workload = SourceWorkload(studio, stack)
        studio.mesh.start()
        faults = NodeFaults(network, studio.mesh, generator)
        transfers: list[Callable[[random.Random], Operation]] = [
            workload.put_tree, *(functools.partial(workload.get_tree, home, path)
                                 for home in studio.homes for path in ("latest", "project"))]
        steps: list[Step] = [workload.office_builds.replace_build, workload.touch_project,
                             workload.home_builds.replace_build, *transfers]
        # The daemon has then seen the disks mounted.
        workload.put_tree(generator)
        with run_users(studio, seed, steps):
            for _ in range(round_count):
                run_round(studio, workload, faults, generator)
        for transfer in transfers:
            operation = transfer(generator)
            studio.history.record_operation(Operation(
                Kind.RECOVER, succeeded=operation.succeeded, message=operation.message))
    return studio.history.operations


if __name__ == "__main__":
    run_command_line("commands.source_campaign", __doc__, run_campaign, check_history)
