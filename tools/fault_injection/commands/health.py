"""Checks that the health of a node names the lasting local cause of its failed requests."""

import contextlib
import re
import time

from bench.programs import run_checked
from fault_injection.commands.history import Kind, Operation
from fault_injection.commands.studio import FILE_OFFICE, Studio
from fault_injection.state_disk import fill_disk

# Twice the 45 s after which an office reports that it lacks a quorum.
HEALTH_TIMEOUT_S = 90


def require_health(studio: Studio, node: str, pattern: str) -> None:
    """Record whether the health of `node` matches the regular expression `pattern` in time."""
    operation = Operation(Kind.READ_HEALTH, node=node, content=pattern)
    while True:
        operation.message = studio.mesh.get_status(node)["health"]
        operation.succeeded = re.search(pattern, operation.message) is not None
        if operation.succeeded or time.monotonic() > operation.start_time + HEALTH_TIMEOUT_S:
            break
        time.sleep(0.5)
    studio.history.record_operation(operation)


class ShareHealth:
    """A share with a disk of its own, because other users' leftovers would free space."""

    def __init__(self, studio: Studio, exit_stack: contextlib.ExitStack) -> None:
        """`exit_stack` unmounts the disk."""
        self._studio = studio
        self._share = studio.network.get_node_directory(FILE_OFFICE) / "faulty"
        studio.mount_share(self._share, "4M", exit_stack)

    def check_faults(self) -> None:
        """The faults of a round end before the health must name them. These last until then."""
        with fill_disk(self._share):
            self._require_cause("is full")
        require_health(self._studio, FILE_OFFICE, "^ok$")
        run_checked(["mount", "-o", "remount,bind,ro", self._share])
        self._require_cause("Read-only")
        run_checked(["mount", "-o", "remount,bind,rw", self._share])
        require_health(self._studio, FILE_OFFICE, "^ok$")

    def _require_cause(self, cause: str) -> None:
        put = Operation(Kind.PUT, node=self._studio.homes[0])
        source = self._studio.network.get_node_directory(put.node) / "probe"
        source.write_text(cause)
        self._studio.run_command(put, "put", source, f"{FILE_OFFICE}:faulty/probe")
        if not put.succeeded:
            require_health(self._studio, FILE_OFFICE, f'share "faulty".*{cause}')
