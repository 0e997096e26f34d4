"""Changes the source or the disks of a transfer at a known point."""

import contextlib
import subprocess

from cluster import VANTAGE, wait_until
from disks import mount_directory
from shares import RESERVED_PREFIX


def move_symlink(link, target):
    link.with_name("next").symlink_to(target)
    link.with_name("next").replace(link)


def write_sparse_file(path):
    """Writes a file whose hashing outlasts any test. Delete it before a scan has to finish."""
    with path.open("wb") as file:
        file.truncate(1 << 40)
    return path


@contextlib.contextmanager
def start_accepted_get(node, source, destination, *options):
    """Yields a `get` into the existing tree `destination` once its source has accepted it."""
    with subprocess.Popen([VANTAGE, "get", "--quiet", *options, source, destination, "--config",
                           node.config_path], text=True, stderr=subprocess.PIPE) as process:
        try:
            wait_until(lambda: list(destination.glob(f"{RESERVED_PREFIX}*")),
                       "the get has been accepted")
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def unmount_temporarily(directory, spare_parent):
    """Keeps the file system of `directory` mounted in `spare_parent` during the block."""
    with mount_directory(["mount", "--bind", "--make-private", directory],
                         spare_parent / f"spare-{directory.name}") as spare:
        subprocess.run(["umount", "--lazy", directory], check=True)
        try:
            yield
        finally:
            subprocess.run(["mount", "--bind", spare, directory], check=True)
