"""Helpers for the tests of enrolment and revocation."""

import base64
import hashlib

from cluster import Address, Cluster, Node, format_address

TOKEN_PREFIX = "vantage1-"
# The CA's key and the secret.
TOKEN_KEYS_SIZE = 64


def invite(office: Node, *options: str) -> str:
    return office.run("ca", "invite", *options).stdout.strip()


def join(cluster: Cluster, token: str, name: str, expected_code: int = 0) -> tuple[Node, str]:
    """Returns the new node and the command's stderr."""
    node = Node(cluster, name, [first.address for first in cluster.nodes[:1]])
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
