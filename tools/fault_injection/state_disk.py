"""A state directory on a file system of its own, which can be rolled back."""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

from bench.programs import run_checked
from fault_injection.node_faults import copy_state_directory


@contextlib.contextmanager
def fill_disk(directory: Path) -> Iterator[None]:
    filler = directory / "filler"
    with contextlib.suppress(OSError), filler.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1024))
    yield
    filler.unlink()


class StateDisk:
    """A rollback keeps the files' birth times, so the daemon cannot tell it from a restart."""

    def __init__(self, directory: Path) -> None:
        """Move the content of `directory` into an ext4 image, and mount that there."""
        self._directory = directory
        self._image = directory.with_suffix(".image")
        self._snapshot = directory.with_suffix(".snapshot")
        content = directory.rename(directory.with_suffix(".issued"))
        directory.mkdir()
        run_checked(["/sbin/mkfs.ext4", "-q", "-I256", self._image, "32M"])
        self._mount_image()
        copy_state_directory(content, directory)

    def take_snapshot(self) -> None:
        """The daemon may be running."""
        run_checked(["/sbin/fsfreeze", "--freeze", self._directory])
        try:
            shutil.copy(self._image, self._snapshot)
        finally:
            run_checked(["/sbin/fsfreeze", "--unfreeze", self._directory])

    def restore_snapshot(self) -> None:
        """The daemon must be stopped."""
        self._remove_image()
        shutil.copy(self._snapshot, self._image)
        self._mount_image()

    def fill_disk(self) -> contextlib.AbstractContextManager[None]:
        return fill_disk(self._directory)

    def close(self) -> None:
        self._remove_image()
        self._snapshot.unlink(missing_ok=True)

    def _mount_image(self) -> None:
        run_checked(["mount", "-o", "loop", self._image, self._directory])

    def _remove_image(self) -> None:
        # A command may be connecting to the daemon's socket.
        run_checked(["umount", "--lazy", self._directory])
        self._image.unlink()
