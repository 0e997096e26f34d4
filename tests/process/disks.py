"""A small ext4 file system in an image file.

The image holds only what the file system has written to its device. A copy of it, taken while it
is mounted, is therefore the disk after a power loss.
"""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest

requires_loop_devices = pytest.mark.skipif(
    os.geteuid() != 0 or not Path("/dev/loop-control").exists(),
    reason="mounting an image needs root and loop devices")


@contextlib.contextmanager
def mount_directory(command, directory):
    directory.mkdir(exist_ok=True)
    subprocess.run([*command, directory], check=True)
    try:
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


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


def mount_after_power_loss(disk):
    return mount_image(shutil.copy(disk.with_suffix(".image"), disk.with_name("recovered.image")))
