"""Runs the installed vantage.exe under Wine."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from cluster import REPOSITORY, TIMEOUT, Cluster, Node, wait_until

BUILD_DIRECTORY = REPOSITORY / "build/windows"
PROGRAM = r"C:\Program Files\Vantage\vantage.exe"


class Wine:
    """A prefix, whose server runs in the network namespace of the thread that creates it."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir()
        self.drive = directory / "drive_c"
        self._environment = os.environ | {
            "WINEPREFIX": str(directory), "WINEDEBUG": "-all,err+virtual", "LC_ALL": "C.UTF-8",
            "WINEDLLOVERRIDES": "mscoree,mshtml,winemenubuilder.exe="}
        self._control_server("--persistent")
        # This also creates the prefix. A further wineboot would start a second service manager.
        self.run("winecfg", "-v", "win10")

    def start(self, *command: object, **options: Any) -> subprocess.Popen[Any]:
        # A random heap can cover an address that Wine needs, which then exits at once with 1.
        return subprocess.Popen(["setarch", "--addr-no-randomize", "wine", *map(str, command)],
                                env=self._environment, **options)

    def run(self, *command: object, expected_code: int | None = 0, input: str = "",
            cwd: Path | None = None) -> subprocess.CompletedProcess[str]:
        # Wine's own services would keep a pipe open.
        with tempfile.TemporaryFile("w+") as stdout, tempfile.TemporaryFile("w+") as stderr, \
                self.start(*command, stdin=subprocess.PIPE, stdout=stdout, stderr=stderr,
                           text=True, cwd=cwd) as process:
            try:
                process.communicate(input, timeout=3 * TIMEOUT)
            finally:
                process.kill()
            stdout.seek(0)
            stderr.seek(0)
            result = subprocess.CompletedProcess(process.args, process.returncode, stdout.read(),
                                                 stderr.read())
        assert expected_code in (None, result.returncode), result
        return result

    def run_installer(self, action: str) -> None:
        """`action` is "/i" or "/x"."""
        installer = max(BUILD_DIRECTORY.glob("*.msi"), key=lambda path: path.stat().st_mtime)
        self.run("msiexec", action, installer.name, "/qn", cwd=BUILD_DIRECTORY)

    def format_path(self, path: Path) -> str:
        """Returns the name that Windows has for a path on drive C."""
        return "\\".join(["C:", *path.relative_to(self.drive).parts])

    def close(self) -> None:
        self._control_server("--kill")
        self._control_server("--wait")

    def _control_server(self, option: str) -> None:
        subprocess.run(["wineserver", option], env=self._environment, timeout=TIMEOUT)


class WindowsNode(Node):
    """The service that the installer has registered."""

    def __init__(self, cluster: Cluster, name: str, wine: Wine) -> None:
        super().__init__(cluster, name, [])
        self.wine = wine
        self.directory = wine.drive / "Program Files/Vantage"
        self.config_path = self.directory / "vantage.toml"
        self.state_directory = self.directory / "state"
        self.log_path = self.state_directory / "service.log"

    def join(self, token: str, *options: str) -> str:
        """Returns the command's output."""
        output = self.run("join", token, "--name", self.name, *options).stdout
        self.config = tomllib.loads(self.config_path.read_text())
        return output

    def start(self, wrapper: Sequence[str] = (), waits_until_ready: bool = True) -> None:
        self.write_config()
        self.wine.run("net", "start", "Vantage")
        self.wait_until_ready()

    def _poll_status(self) -> dict[str, Any]:
        result = self.run("status", "--json", expected_code=None)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def reload(self) -> None:
        self.write_config()
        self.run("reload")

    def stop(self, number: int = signal.SIGTERM) -> int:
        process_id = self._find_process_id()
        assert process_id is not None
        if number == signal.SIGKILL:
            os.kill(process_id, number)
        else:
            self.wine.run("net", "stop", "Vantage")
        wait_until(lambda: self._find_process_id() is None, "the service has ended")
        return 0

    def _find_process_id(self) -> int | None:
        """The namespace has only one service."""
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (path / "ns/net").samefile("/proc/thread-self/ns/net") \
                        and b"service\0run" in (path / "cmdline").read_bytes():
                    return int(path.name)
        return None

    def run(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        return self.wine.run(PROGRAM, *arguments, **options)
