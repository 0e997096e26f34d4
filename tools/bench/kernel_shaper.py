"""Builds a node's token buckets from the kernel's tbf or htb instead of the emulator's model."""

from bench.programs import Command
from bench.scenario import Node

QDISC_NAMES = ["tbf", "htb"]
# A qdisc shapes only what a device sends, so received packets are redirected through an IFB device.
DEVICES = {"up": "wan0", "down": "downlink0"}


def list_setup_commands(qdisc: str, node: Node) -> list[Command]:
    """Return the commands that shape both directions, to run in the namespace of `node`."""
    lines = [f"ip link add {DEVICES['down']} up txqueuelen 8192 type ifb",
             f"tc qdisc add dev {DEVICES['up']} ingress",
             f"tc filter add dev {DEVICES['up']} ingress u32 match u32 0 0 "
             f"action mirred egress redirect dev {DEVICES['down']}"]
    commands: list[Command] = [line.split() for line in lines]
    for direction, device in DEVICES.items():
        set_rate = make_rate_command(qdisc, node, direction, get_initial_rate_mbit(node, direction))
        commands += [set_rate] if qdisc == "tbf" else [
            f"tc qdisc add dev {device} root handle 1: htb default 1".split(), set_rate,
            f"tc qdisc add dev {device} parent 1:1 bfifo "
            f"limit {get_buffer_bytes(node, direction)}".split()]
    return commands


def make_rate_command(qdisc: str, node: Node, direction: str, rate_mbit: float) -> Command:
    """Return the command that sets the rate of one direction and keeps its queue."""
    device = DEVICES[direction]
    bucket = f"rate {rate_mbit}mbit burst {node.burst_bytes}"
    if qdisc == "tbf":
        return (f"tc qdisc replace dev {device} root handle 1: tbf {bucket} "
                f"limit {get_buffer_bytes(node, direction)}").split()
    return (f"tc class replace dev {device} parent 1: classid 1:1 htb {bucket} "
            f"cburst {node.burst_bytes} quantum 1500").split()


def get_initial_rate_mbit(node: Node, direction: str) -> float:
    return node.up_mbit if direction == "up" else node.down_mbit


def get_buffer_bytes(node: Node, direction: str) -> int:
    return node.up_buffer_bytes if direction == "up" else node.down_buffer_bytes
