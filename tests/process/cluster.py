"""Runs real `vantage` processes on loopback. conftest.py offers them as fixtures."""

import json
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY = Path(__file__).resolve().parents[2]
VANTAGE = Path(os.environ.get("VANTAGE_BINARY", REPOSITORY / "build/release/bin/vantage"))
# Generous, because tests also run on a loaded machine with two cores.
TIMEOUT = 60.0

Address = tuple[str, int]
T = TypeVar("T")


def wait_until(condition: Callable[[], T], description: str, timeout: float = TIMEOUT) -> T:
    """Polls `condition` until it returns a true value, and returns that value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timeout={timeout} s waiting until {description}"
        time.sleep(0.05)
    return value


def run_vantage(*arguments: object, expected_code: int | None = 0, wrapper: Sequence[str] = (),
                **options: Any) -> subprocess.CompletedProcess[str]:
    result = subprocess.run([*wrapper, VANTAGE, *map(str, arguments)], capture_output=True,
                            text=True, timeout=TIMEOUT, **options)
    assert expected_code in (None, result.returncode), f"{result.stdout}{result.stderr}"
    return result


def format_address(address: Address) -> str:
    host, port = address
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def format_toml(table: dict[str, Any]) -> str:
    """Dictionaries become tables, and lists of dictionaries arrays of tables."""
    values, tables = [], []
    for key, value in table.items():
        if isinstance(value, dict):
            tables.append(f"[{key}]\n{format_toml(value)}")
        elif isinstance(value, list) and value and isinstance(value[0], dict):
            tables += [f"[[{key}]]\n{format_toml(entry)}" for entry in value]
        else:
            values.append(f"{key} = {json.dumps(value)}\n")
    return "".join(values + tables)


def connect(address: Address) -> socket.socket:
    return socket.create_connection(address, timeout=TIMEOUT)


class Node:
    """One daemon. Changes to `config` apply at start() or reload()."""

    def __init__(self, cluster: "Cluster", name: str, seeds: Sequence[Address]) -> None:
        self.cluster = cluster
        self.name = name
        self.address = cluster.allocate_address()
        self.state_directory = cluster.directory / f"{name}-state"
        self.socket_path = self.state_directory / "vantage.sock"
        self.config_path = cluster.directory / f"{name}.toml"
        self.log_path = cluster.directory / f"{name}.log"
        self.config: dict[str, Any] = {
            "state_dir": self.state_directory.name,
            "listen": format_address(self.address),
            "seeds": [format_address(seed) for seed in seeds],
        }
        self.process: subprocess.Popen[bytes] | None = None

    def add_service(self, name: str, target: Address, allow: Sequence[str] = ("*",),
                    **keys: Any) -> None:
        self.config.setdefault("service", []).append(
            {"name": name, "target": format_address(target), "allow": list(allow), **keys})

    def add_forward(self, to: str, **keys: Any) -> Address:
        address = self.cluster.allocate_address()
        self.config.setdefault("forward", []).append(
            {"listen": format_address(address), "to": to, **keys})
        return address

    def add_listener(self, table: str) -> Address:
        """Enables the "proxy" or "metrics" table."""
        address = self.cluster.allocate_address()
        self.config[table] = {"listen": format_address(address)}
        return address

    def write_config(self) -> None:
        """Replaces the file atomically, because a running command may be about to read it."""
        temporary_path = self.config_path.with_suffix(".new")
        temporary_path.write_text(format_toml(self.config))
        temporary_path.replace(self.config_path)

    def start(self, wrapper: Sequence[str] = (), waits_until_ready: bool = True) -> None:
        """Returns once the node is ready or, without `waits_until_ready`, answers commands.

        `wrapper` is a command that executes its arguments.
        """
        self.write_config()
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                [*wrapper, VANTAGE, "run", "--config", self.config_path], stderr=log)
        wait_until(self._poll_status, f"{self.name} answers commands")
        if waits_until_ready:
            self.wait_until_ready()

    def wait_until_ready(self) -> None:
        wait_until(lambda: self._poll_status().get("ready"), f"{self.name} is ready")

    def _poll_status(self) -> dict[str, Any]:
        assert self.process is not None and self.process.poll() is None, self.read_log()
        result = self.run("status", "--json", expected_code=None)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def reload(self) -> None:
        """Returns once the daemon has logged the outcome."""
        self.write_config()
        count = self.read_log().count(": reload")
        self.send_signal(signal.SIGHUP)
        wait_until(lambda: self.read_log().count(": reload") > count, f"{self.name} reloads")

    def send_signal(self, number: int) -> None:
        assert self.process is not None
        self.process.send_signal(number)

    def stop(self, number: int = signal.SIGTERM) -> int:
        """Returns the exit code, which must be 0 after SIGTERM."""
        self.send_signal(number)
        assert self.process is not None
        process, self.process = self.process, None
        exit_code = process.wait(TIMEOUT)
        assert number != signal.SIGTERM or exit_code == 0, f"{exit_code=}\n{self.read_log()}"
        return exit_code

    def run(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        return run_vantage(*arguments, "--config", self.config_path, **options)

    def get_status(self) -> dict[str, Any]:
        return json.loads(self.run("status", "--json").stdout)

    def read_log(self) -> str:
        return self.log_path.read_text()

    def wait_for_log(self, text: str) -> None:
        wait_until(lambda: text in self.read_log(), f"{self.name} logs {text!r}")

    def get_resident_bytes(self) -> int:
        assert self.process is not None
        page_count = int(Path(f"/proc/{self.process.pid}/statm").read_text().split()[1])
        return page_count * os.sysconf("SC_PAGE_SIZE")


class Cluster:
    """A CA and its nodes, on an address of 127/8 that concurrent tests do not share."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.ca_directory = directory / "ca"
        self.host = "127." + ".".join(str(random.SystemRandom().randint(2, 254)) for _ in range(3))
        self.nodes: list[Node] = []
        # Below the range of ephemeral ports.
        self._next_port = 21000
        run_vantage("ca", "init", "--dir", self.ca_directory)

    def allocate_address(self) -> Address:
        self._next_port += 1
        return self.host, self._next_port

    def add_node(self, name: str, role: str = "home", issue_options: Sequence[str] = (),
                 seeds: Sequence[Address] | None = None) -> Node:
        """Issues an identity offline. The seeds default to the first node, an office."""
        node = Node(self, name, [first.address for first in self.nodes[:1]]
                    if seeds is None else seeds)
        run_vantage("ca", "issue", "--dir", self.ca_directory, "--name", name, "--role", role,
                    "--out", node.state_directory, "--config", self.directory / "absent.toml",
                    *issue_options)
        self.nodes.append(node)
        return node

    def start(self) -> None:
        """Starts the nodes that are not running, in the order of their addition."""
        for node in self.nodes:
            if node.process is None:
                node.start()

    def close(self) -> None:
        """Kills the nodes, prints their logs, and fails if one had crashed."""
        exit_codes = {node.name: node.stop(signal.SIGKILL) for node in self.nodes if node.process}
        for node in self.nodes:
            if node.log_path.exists():
                print(f"--- {node.name}\n{node.read_log()[-4000:]}")
        assert set(exit_codes.values()) <= {0, -signal.SIGKILL}, exit_codes
