"""libtorrent as the baseline of the [release] workload."""

import sys
from collections.abc import Callable
from pathlib import Path
from random import Random

from bench.network import Network
from bench.programs import Command
from bench.scenario import ReleaseSpec
from bench.systems import DirectTcp, System
from bench.transfer_workloads import list_files

PIECE_SIZE = 128 * 1024
PEER_PROGRAM = Path(__file__).with_name("torrent_peer.py")


def write_torrent(build: Path, torrent_file: Path) -> None:
    """Write a torrent without a tracker. Version 1 packs small files into shared pieces."""
    # Only this baseline needs python3-libtorrent.
    import libtorrent  # type: ignore
    files = libtorrent.file_storage()
    for path in list_files(build):
        files.add_file(str(path.relative_to(build.parent)), path.stat().st_size)
    torrent = libtorrent.create_torrent(files, PIECE_SIZE, libtorrent.create_torrent.v1_only)
    libtorrent.set_piece_hashes(torrent, str(build.parent))
    torrent_file.write_bytes(libtorrent.bencode(torrent.generate()))


class Libtorrent(DirectTcp):
    """Each node has the torrent beforehand, and connects to the origin and `peer_count` others.

    All TCP uses BBR, including the requests, which take the direct path.
    """

    def __init__(self, network: Network, transport: str, peer_count: int) -> None:
        super().__init__(network, "bbr")
        self._transport = transport
        self._peer_count = peer_count

    def prepare_release(self, spec: ReleaseSpec, build: Path,
                        copies: dict[str, Path]) -> dict[str, Command]:
        network = self.network
        torrent_file = build.with_suffix(".torrent")
        write_torrent(build, torrent_file)
        program: Command = [sys.executable, PEER_PROGRAM, self._transport, torrent_file]
        if spec.origin in self.local_nodes:
            network.add_daemon(spec.origin, "libtorrent",
                               [*program, build.parent, "seed", network.get_address(spec.origin)])
        commands: dict[str, Command] = {}
        for node, copy in copies.items():
            others = [other for other, start_s in spec.start_times_s.items()
                      if other != node and start_s <= spec.start_times_s[node]]
            peers = Random(f"{network.scenario.seed} {node}").sample(
                others, min(len(others), self._peer_count))
            socket_path = network.get_node_directory(node) / "torrent.sock"
            network.add_daemon(node, "libtorrent", [
                *program, copy.parent, socket_path,
                *map(network.get_address, [node, spec.origin, *peers])])
            commands[node] = ["curl", "--fail", "--silent", "--show-error",
                              "--unix-socket", socket_path, "http://localhost/"]
        return commands


# Each transport has the peer count with which it was fastest in release_day.
RELEASE_BASELINES: dict[str, Callable[[Network], System]] = {
    "libtorrent-tcp": lambda network: Libtorrent(network, "tcp", 12),
    "libtorrent-utp": lambda network: Libtorrent(network, "utp", 50),
}
