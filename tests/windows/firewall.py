"""Packet filters between the nodes of one network namespace."""

import contextlib
from collections.abc import Iterable, Iterator

from cluster import Node
from hosts import Host


def format_ports(nodes: Iterable[Node]) -> str:
    return "{" + ", ".join(str(node.address[1]) for node in nodes) + "}"


@contextlib.contextmanager
def apply_firewall(host: Host, *rules: str) -> Iterator[None]:
    host.run_nft("table inet test {\nchain input {\ntype filter hook input priority 0\n"
                 + "\n".join(rules) + "\n}\n}\n")
    try:
        yield
    finally:
        host.run_nft("delete table inet test")
