"""Helpers for the tests of enrolment and revocation."""

import base64
import hashlib
import json
import shutil
import signal
import subprocess
from typing import Any

import vantage
from cluster import TIMEOUT, VANTAGE, Address, Cluster, Node, format_address, wait_until
from shares import make_clock_wrapper

TOKEN_PREFIX = "vantage1-"
# The CA's key and the secret.
TOKEN_KEYS_SIZE = 64


def invite(office: Node, *options: str) -> str:
    return office.run("ca", "invite", *options).stdout.strip()


def join(cluster: Cluster, token: str, name: str, expected_code: int | None = 0,
         directory_name: str = ".") -> tuple[Node, str]:
    """Returns the new node and the command's stderr."""
    node = Node(cluster, name, [first.address for first in cluster.nodes[:1]])
    node.config_path = cluster.directory / directory_name / node.config_path.name
    return node, node.run("join", token, "--name", name, expected_code=expected_code).stderr


def replace_token_address(token: str, address: Address) -> str:
    """Returns `token` with `address` as its only address."""
    content = base64.urlsafe_b64decode(token.strip().removeprefix(TOKEN_PREFIX) + "==")
    name_offset = TOKEN_KEYS_SIZE + 1 + content[TOKEN_KEYS_SIZE]
    addresses_offset = name_offset + 1 + content[name_offset]
    text = format_address(address).encode()
    content = content[:addresses_offset] + bytes([1, len(text)]) + text
    content += hashlib.sha256(content).digest()[:8]
    return TOKEN_PREFIX + base64.urlsafe_b64encode(content).decode().rstrip("=")


def add_joined_node(cluster: Cluster, token: str, name: str) -> Node:
    """Joins, and adds the node to the cluster without starting it."""
    node, _ = join(cluster, token, name)
    cluster.nodes.append(node)
    return node


def open_stream(node: Node, address: str = "echo.london") -> subprocess.CompletedProcess[str]:
    """Sends "ping" to a service, and returns the outcome of `vantage nc`."""
    return node.run("nc", address, input="ping", expected_code=None)


def copy_disk(node: Node, pattern: str = "*") -> dict[str, bytes]:
    """Returns the identity and state files whose names match `pattern`."""
    return {path.name: path.read_bytes() for path in node.state_directory.glob(pattern)
            if path.suffix in (".key", ".state")}


def restart_with_disk(node: Node, disk: dict[str, bytes]) -> None:
    """Kills the node and starts it from a result of copy_disk(). Does not wait for readiness."""
    node.stop(signal.SIGKILL)
    for path in node.state_directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    for name, content in disk.items():
        (node.state_directory / name).write_bytes(content)
    node.start(waits_until_ready=False)


def run_with_clock_offset(offset: str, *arguments: object) -> None:
    """Runs `vantage` with a wall clock that is wrong by `offset`, such as "-5m"."""
    subprocess.run([*make_clock_wrapper(offset), str(VANTAGE), *map(str, arguments)],
                   check=True, timeout=TIMEOUT)


def revoke(node: Node, name: str, *options: object,
           expected_code: int | None = 0) -> subprocess.CompletedProcess[str]:
    return node.run("ca", "revoke", "--dir", node.cluster.ca_directory, name, *options,
                    expected_code=expected_code)


def inspect_name(node: Node, name: str) -> dict[str, Any]:
    """Returns what the offices know about `name`."""
    with vantage.Client(node.socket_path) as client:
        return client.call("inspect_name", {"name": name, "quick": True}, TIMEOUT)


def wait_until_voting(*offices: Node) -> None:
    wait_until(lambda: all(json.loads(office.run("ca", "invitations", "--json").stdout)["complete"]
                           for office in offices), "the offices have caught up")


def is_ready_after_startup(office: Node) -> bool:
    """Waits until the office is ready, or reports that it refuses streams."""
    def get_final_status() -> dict[str, object]:
        status = office.get_status()
        is_refusing = "refuses streams" in str(status["membership_problems"])
        return status if status["ready"] or is_refusing else {}

    return bool(wait_until(get_final_status, f"{office.name} has finished its startup")["ready"])
