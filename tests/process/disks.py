"""A small ext4 file system in an image file.

The image holds only what the file system has written to its device. A copy of it, taken while it
is mounted, is therefore the disk after a power loss.
"""

import contextlib
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from cluster import wait_until

requires_loop_devices = pytest.mark.skipif(
    os.geteuid() != 0 or not Path("/dev/loop-control").exists(),
    reason="mounting an image needs root and loop devices")
requires_fuse = pytest.mark.skipif(os.geteuid() != 0 or not Path("/dev/fuse").exists(),
                                   reason="needs root and FUSE")


@contextlib.contextmanager
def mount_directory(command, directory):
    directory.mkdir(exist_ok=True)
    subprocess.run([*command, directory], check=True)
    try:
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


@contextlib.contextmanager
def run_file_server(export_directory, mount_point, *options):
    """Yields a bindfs process, which SIGSTOP stalls. Its end fails the calls that wait for it."""
    with subprocess.Popen(["bindfs", "-f", *options, export_directory, mount_point]) as process:
        try:
            wait_until(lambda: os.path.ismount(mount_point), "bindfs has mounted")
            yield process
        finally:
            process.kill()
            subprocess.run(["umount", "--lazy", mount_point], check=True)


@contextlib.contextmanager
def freeze_disk(directory):
    subprocess.run(["/sbin/fsfreeze", "--freeze", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["/sbin/fsfreeze", "--unfreeze", directory], check=True)


def mount_tmpfs(directory, size):
    return mount_directory(["mount", "-t", "tmpfs", "-o", f"size={size},mode=755", "tmpfs"],
                           directory)


def mount_image(image):
    # Only an explicit sync commits the journal, and a rename does not imply one.
    return mount_directory(["mount", "-o", "loop,commit=600,noauto_da_alloc", image],
                           image.with_suffix(""))


@contextlib.contextmanager
def create_ext4_disk(parent_directory, size="32M"):
    image = parent_directory / "disk.image"
    subprocess.run(["/sbin/mkfs.ext4", "-q", "-b4096", "-m0", image, size], check=True)
    with mount_image(image) as directory:
        yield directory


@contextlib.contextmanager
def create_disk(parent_directory, file_system, size):
    image = parent_directory / "disk.image"
    subprocess.run(["truncate", "--size", size, image], check=True)
    subprocess.run([f"/sbin/mkfs.{file_system}", "-q", image], check=True)
    with mount_directory(["mount", "-o", "loop", image], image.with_suffix("")) as directory:
        yield directory


def fill_disk(path):
    """Appends to the file at `path` until its file system is full."""
    with path.open("ab", buffering=0) as file:
        for block_size in (1 << 20, 4096):
            with contextlib.suppress(OSError):
                while file.write(bytes(block_size)):
                    pass


class ThinVolume:
    """An ext4 file system whose free blocks are holes in an image on a small tmpfs, the pool."""

    def __init__(self, pool, directory):
        self.directory = directory
        self._pool = pool
        self._image = pool / "volume.image"
        subprocess.run(["/sbin/mkfs.ext4", "-q", "-b4096",
                        "-Elazy_itable_init=0,lazy_journal_init=0", self._image, "128M"],
                       check=True)
        subprocess.run(["fallocate", "--length", "128M", self._image], check=True)
        self.mount_command = ["mount", "-o", "loop", self._image]

    @contextlib.contextmanager
    def fail_writes(self, growing_file=None):
        """Writes to free blocks fail in the block. Another program is then told of the error.

        With `growing_file`, only the next 8 MB that are appended to it fail. Its extent tree can
        need a free block, and a failed write of that would make the file system read-only.
        """
        sync_command = ["sync", "--file-system", self.directory]
        subprocess.run(sync_command, check=True)
        subprocess.run(["fallocate", "--length", "128M", self._image], check=True)
        if growing_file:
            self._discard_next_blocks(growing_file)
        else:
            subprocess.run(["/sbin/fstrim", self.directory], check=True)
        fill_disk(self._pool / "filler")
        try:
            yield
            assert subprocess.run(sync_command).returncode != 0, "no write failed"
        finally:
            (self._pool / "filler").unlink()

    def _discard_next_blocks(self, path):
        subprocess.run(["fallocate", "--keep-size", f"--offset={path.stat().st_size}",
                        "--length=8M", path], check=True)
        extents = subprocess.check_output(["/sbin/filefrag", "-e", "-b4096", path], text=True)
        for start, count in re.findall(r"(?m)^ *\d+:[ \d.]+: *(\d+)\.\.[ \d]+: *(\d+):.*unwritten",
                                       extents):
            subprocess.run(["fallocate", "--punch-hole", f"--offset={int(start) * 4096}",
                            f"--length={int(count) * 4096}", self._image], check=True)

    def remount(self):
        subprocess.run(["umount", self.directory], check=True)
        subprocess.run([*self.mount_command, self.directory], check=True)


@contextlib.contextmanager
def create_thin_volume(parent_directory):
    with mount_tmpfs(parent_directory / "pool", "130M") as pool:
        volume = ThinVolume(pool, parent_directory / "volume")
        with mount_directory(volume.mount_command, volume.directory):
            yield volume


def mount_after_power_loss(disk):
    # Another mount namespace can keep an earlier copy mounted, whose loop device mount would reuse.
    image = disk.with_name("recovered.image")
    image.unlink(missing_ok=True)
    return mount_image(shutil.copy(disk.with_suffix(".image"), image))
