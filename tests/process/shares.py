"""Helpers for the tests of `vantage get` and `vantage put`."""

import contextlib
import hashlib
import itertools
import json
import math
import os
import random
import select
import shutil
import signal
import socket
import stat
import subprocess
import tempfile
import threading
from pathlib import Path

import pytest
from cluster import TIMEOUT, VANTAGE, format_toml, wait_until

RESERVED_PREFIX = ".vantage-partial-"
# Exceeds the buffers between a sender and a paused receiver.
LARGE_SIZE = 24_000_000
# After this long without progress, a transfer no longer delays others.
PROGRESS_TIMEOUT_S = 10
# The hash cache ignores a file that changed within the last 20 ms.
CACHEABLE_AGE_S = 0.05
# As `faketime -m` sets it. That program fails if a killed process with its ID has left a semaphore.
FAKETIME_LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1"
WITHOUT_CAPABILITIES = ["setpriv", "--bounding-set=-all"] if os.geteuid() == 0 else []

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="chown and mount need root")


def add_share(office, path, **keys):
    """Offers `path` as the share "builds", which the group "artists" may read and write."""
    path.mkdir(exist_ok=True)
    office.config["share"] = [{"name": "builds", "path": str(path), "allow": ["group:artists"],
                               "allow_write": ["group:artists"], **keys}]
    return path


def update_share(office, **keys):
    office.config["share"][0] |= keys
    office.reload()


def back_up_state(node):
    # NAME.state.XXXXXX is a write in progress.
    return shutil.copytree(node.state_directory, node.state_directory.with_suffix(".backup"),
                           ignore=shutil.ignore_patterns("*.sock", "*.state.*"))


def restart_node(node, backup=None):
    """Kills the daemon, and starts it with the state that back_up_state() has returned, if any."""
    node.stop(signal.SIGKILL)
    if backup:
        shutil.rmtree(node.state_directory)
        backup.rename(node.state_directory)
        node.start(waits_until_ready=False)
        node.run("force-ready")
    else:
        node.start()


def write_random_file(path, size):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(random.randbytes(size))
    return path


def write_build(root):
    """Writes 30 files, which together have LARGE_SIZE bytes."""
    for index in range(30):
        write_random_file(root / str(index), LARGE_SIZE // 30)
    return root


def write_texts(root, texts):
    """Writes the files of `texts`, which maps paths to their content."""
    for path, text in texts.items():
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text(text)
    return root


def make_user_wrapper(user_id):
    """Returns a wrapper for a user of the group root who is subject to file permissions."""
    return ["setpriv", f"--reuid={user_id}", "--regid=0", "--clear-groups"]


def make_clock_wrapper(offset):
    """Returns a wrapper that shifts the wall clock. Unlike `faketime`, it leaves no process."""
    return ["env", f"LD_PRELOAD={FAKETIME_LIBRARY}", f"FAKETIME={offset}",
            "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]


def allow_group_access(directory):
    """Lets the group root reach `directory`, which pytest keeps private."""
    for path in [directory, *directory.parents]:
        if not path.stat().st_mode & stat.S_IXGRP:
            path.chmod(path.stat().st_mode | stat.S_IXGRP)


def overwrite_bytes(path, offset, content):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(content)


def is_reserved(path):
    return any(name.startswith(RESERVED_PREFIX) for name in path.parts)


def is_public(file, root):
    """Returns whether a user who can search `root` and owns nothing in it can read `file`."""
    return bool(file.stat().st_mode & stat.S_IROTH) and all(
        (root / parent).stat().st_mode & stat.S_IXOTH for parent in file.relative_to(root).parents)


def list_files(root):
    """Returns the regular files below `root`, including those with reserved names."""
    return [Path(directory, name) for directory, _, names in os.walk(root) for name in names
            if os.path.isfile(Path(directory, name))]


def list_paths(root):
    """Returns the relative paths below `root`, except the reserved ones."""
    return sorted(str(path.relative_to(root)) for path in root.rglob("*") if not is_reserved(path))


def read_texts(root):
    """The inverse of write_texts(). A file of over 100 bytes is represented by its digest."""
    contents = {str(path.relative_to(root)): path.read_bytes()
                for path in list_files(root) if not is_reserved(path)}
    return {path: content.decode("latin-1") if len(content) <= 100
            else hashlib.sha256(content).hexdigest() for path, content in contents.items()}


def describe_tree(root):
    """Returns the mode, time and content of a file, or of everything in a tree, by path."""
    status = root.lstat()
    if stat.S_ISDIR(status.st_mode):
        content = {child.name: describe_tree(child) for child in root.iterdir()}
    elif stat.S_ISLNK(status.st_mode):
        content = os.readlink(root)
    else:
        content = hashlib.sha256(root.read_bytes()).hexdigest()
    return stat.filemode(status.st_mode), status.st_mtime_ns, content


class Transfer:
    """Runs one of `get` and `put` between a share and a local directory, by the same calls."""

    def __init__(self, operation, home, share, local_directory, wrapper=()):
        self.operation = operation
        self._wrapper = wrapper
        self._home = home
        self._local_directory = local_directory
        local_directory.mkdir(exist_ok=True)
        directories = (share, local_directory) if operation == "get" else (local_directory, share)
        self.source_directory, self.destination_directory = directories
        self.source, self.destination = (directory / "game" for directory in directories)

    def get_arguments(self, source="game", destination="game"):
        """The paths are relative to `source_directory` and `destination_directory`."""
        prefixes = ["london:builds/", f"{self._local_directory}/"]
        source_prefix, destination_prefix = prefixes if self.operation == "get" else prefixes[::-1]
        return [self.operation, source_prefix + source, destination_prefix + destination]

    def run(self, *paths, options=()):
        """Returns the summary."""
        return json.loads(self._run_command(paths, ["--json", *options], 0).stdout)

    def run_failing(self, *paths, options=()):
        """Returns the error message."""
        return self._run_command(paths, ["--quiet", *options], 1).stderr

    def list_commits(self, path="game"):
        result = self._home.run("history", "--json", f"london:builds/{path}")
        return json.loads(result.stdout)["commits"]

    def get_before(self, commit_id, path="game"):
        """Returns a new copy of what that commit displaced at `path` in the share."""
        copy = Path(tempfile.mkdtemp(dir=self._home.cluster.directory), "before")
        self._home.run("get", "--before", commit_id, f"london:builds/{path}", copy)
        return copy

    def _run_command(self, paths, options, expected_code):
        operation, *arguments = self.get_arguments(*paths)
        return self._home.run(operation, *options, *arguments, expected_code=expected_code,
                              wrapper=self._wrapper)

    def wait_for_partial_file(self, min_size=100_000):
        """Returns a file of at least `min_size` bytes that a paused transfer has written."""
        def find_file():
            with contextlib.suppress(FileNotFoundError):
                return next((path for path in list_files(self.destination_directory)
                             if is_reserved(path) and path.stat().st_size >= min_size), None)
        return wait_until(find_file, f"the receiver has written {min_size} bytes")

    def assert_copied(self):
        assert describe_tree(self.destination) == describe_tree(self.source)
        # A share's root has the directory of its retained data.
        reserved_paths = list(self.destination_directory.glob(f"{RESERVED_PREFIX}*"))
        assert len(reserved_paths) <= (self.operation == "put"), reserved_paths

    @contextlib.contextmanager
    def start_waiting(self, *paths, options=()):
        """Yields a process that waits for another. It must exit with 0 when the block ends."""
        with subprocess.Popen([*self._wrapper, VANTAGE, *self.get_arguments(*paths), *options,
                               "--config", self._home.config_path], text=True,
                              stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as process:
            try:
                assert any("another transfer is writing" in line for line in process.stderr)
                yield process
                if process.returncode is None:
                    stderr = process.communicate(timeout=TIMEOUT)[1]
                    assert process.returncode == 0, stderr
            finally:
                process.kill()

    @contextlib.contextmanager
    def start_paused(self, byte_count, *options, paths=()):
        """Yields a running command that has exchanged `byte_count` bytes with its daemon."""
        with contextlib.closing(ThrottledCommand(
                self._home, [*self.get_arguments(*paths), "--json", *options],
                self._wrapper)) as command:
            command.advance(byte_count)
            yield command

    @contextlib.contextmanager
    def start_staging(self, *options, paths=()):
        """Yields a paused command that has observed its destination, and staged some data."""
        with self.start_paused(1_000_000, "--quiet", *options, paths=paths) as command:
            self.wait_for_partial_file()
            yield command


class ThrottledCommand:
    """A `vantage` command whose local socket passes only as many bytes as the test allows.

    This interrupts a transfer at a known offset, however fast the machine is.
    """

    _indexes = itertools.count()

    def __init__(self, node, arguments, wrapper=()):
        self._daemon_directory = os.open(node.state_directory, os.O_PATH)
        self.passed_byte_count = 0
        self._allowance = 0
        self._drops_replies = False
        self._clients = []
        self._changed = threading.Condition()
        name = f"throttled-{next(self._indexes)}"
        socket_path = node.state_directory / f"{name}.sock"
        socket_path.unlink(missing_ok=True)
        self._listener = socket.create_server(self._get_address(socket_path.name),
                                              family=socket.AF_UNIX)
        socket_path.chmod(0o660)
        threading.Thread(target=self._accept_connections, daemon=True).start()
        config_path = node.config_path.with_name(f"{name}.toml")
        config_path.write_text(format_toml(node.config | {"socket": str(socket_path)}))
        self.process = subprocess.Popen([*wrapper, VANTAGE, *arguments, "--config", config_path],
                                        text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def advance(self, byte_count):
        self.set_allowance(byte_count)
        wait_until(lambda: self._allowance <= 0, f"{byte_count} bytes have passed")

    def wait_for_connection(self):
        wait_until(lambda: self._clients, "the command has connected")

    def remove_limit(self):
        self.set_allowance(math.inf)

    def drop_replies(self):
        """Lifts the limit, but discards what the daemon sends until disconnect()."""
        self._drops_replies = True
        self.remove_limit()

    def disconnect(self):
        with self._changed:
            # The command also has short connections, which report its progress.
            for client in self._clients:
                with contextlib.suppress(OSError):
                    client.shutdown(socket.SHUT_RDWR)
            self._drops_replies = False

    def finish(self, expected_code=0):
        """Lifts the limit, and returns the command's stdout and stderr. None accepts any code."""
        self.remove_limit()
        output = self.process.communicate(timeout=TIMEOUT)
        assert expected_code in (None, self.process.returncode), output
        return output

    def assert_conflict(self, directory):
        """Finishes the command, which must fail and leave `directory` unchanged."""
        expected = list_paths(directory), read_texts(directory)
        assert "conflict: " in self.finish(expected_code=1)[1]
        assert (list_paths(directory), read_texts(directory)) == expected

    def close(self):
        with self.process, self._listener:
            self.process.kill()
            self.remove_limit()
            self._listener.shutdown(socket.SHUT_RDWR)
        os.close(self._daemon_directory)

    def _get_address(self, name):
        return f"/proc/self/fd/{self._daemon_directory}/{name}"

    def set_allowance(self, byte_count):
        with self._changed:
            self._allowance = byte_count
            self._changed.notify_all()

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._relay, args=[self._listener.accept()[0]],
                                 daemon=True).start()

    def _relay(self, client):
        self._clients.append(client)
        with client, socket.socket(socket.AF_UNIX) as daemon, contextlib.suppress(OSError):
            daemon.connect(self._get_address("vantage.sock"))
            while True:
                source = select.select([client, daemon], [], [])[0][0]
                if not (data := source.recv(1 << 16)):
                    return
                with self._changed:
                    self._changed.wait_for(lambda: self._allowance > 0)
                    self._allowance -= len(data)
                    self.passed_byte_count += len(data)
                if source is client:
                    daemon.sendall(data)
                elif not self._drops_replies:
                    client.sendall(data)
