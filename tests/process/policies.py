"""Writes and applies policies."""

import json
from pathlib import Path
from typing import Any

from cluster import Address, Node, format_address, wait_until
from servers import exchange, is_listening


def format_forward(member: str, address: Address, to: str = "echo.london") -> str:
    """Returns a rule of five lines."""
    return (f'[[rule]]\nmembers = ["{member}"]\n[[rule.forward]]\n'
            f'listen = "{format_address(address)}"\nto = "{to}"\n')


def write_policy(office: Node, *rules: str) -> Path:
    path = office.cluster.directory / "policy.toml"
    path.write_text("".join(rules))
    return path


def apply_policy(office: Node, *rules: str) -> Any:
    return json.loads(office.run("policy", "apply", write_policy(office, *rules), "--json").stdout)


def get_policy_state(node: Node) -> Any:
    return node.get_status()["policy"]


def wait_for_policy(version: int, *nodes: Node) -> None:
    wait_until(lambda: all(get_policy_state(node)["version"] == version for node in nodes),
               f"policy {version} is in effect")


def wait_for_echo(address: Address) -> None:
    wait_until(lambda: is_listening(address) and exchange(address) == (b"ping", "eof"),
               f"{format_address(address)} echoes")
