"""A libtorrent peer for the [release] workload. It contacts only the peers that it is given.

usage: torrent_peer.py tcp|utp TORRENT DIRECTORY SOCKET|seed ADDRESS [PEER_ADDRESS...]

A seed serves DIRECTORY at once. Another peer starts when an HTTP request arrives on the Unix socket
SOCKET, answers it when the copy is complete, and keeps serving.
"""

import socket
import sys
import time

import libtorrent  # type: ignore

PORT = 6881
POLL_INTERVAL_S = 0.02
CONNECT_INTERVAL_S = 1
SETTINGS: dict[str, object] = {
    "enable_dht": False, "enable_lsd": False, "enable_upnp": False, "enable_natpmp": False,
    # No choking, and timeouts for a transfer that takes seconds.
    "unchoke_slots_limit": -1, "connection_speed": 200, "smooth_connects": False,
    "min_reconnect_time": 1, "max_failcount": 1000, "peer_connect_timeout": 5,
    "request_timeout": 5, "piece_timeout": 5, "peer_timeout": 20, "tick_interval": 100,
    # By default uTP halves its window at each loss, which random loss of 3% does not justify.
    "utp_target_delay": 50, "utp_loss_multiplier": 90,
}


def main() -> None:
    transport, torrent_file, directory, socket_path, address, *peers = sys.argv[1:]
    transports = {f"enable_{direction}_{name}": name == transport
                  for direction in ("incoming", "outgoing") for name in ("tcp", "utp")}
    session = libtorrent.session(SETTINGS | transports | {"listen_interfaces": f"{address}:{PORT}"})
    parameters = libtorrent.add_torrent_params()
    parameters.ti = libtorrent.torrent_info(torrent_file)
    parameters.save_path = directory
    # No queueing delay, and no peer exchange: the test bed selects the peers.
    parameters.flags = libtorrent.torrent_flags.disable_pex
    if socket_path == "seed":
        session.add_torrent(parameters)
    else:
        with socket.create_server(socket_path, family=socket.AF_UNIX) as listener:
            connection, _ = listener.accept()
        with connection:
            connection.recv(4096)
            torrent = session.add_torrent(parameters)
            connect_time = 0.0
            while not torrent.status(0).is_seeding:
                if time.monotonic() >= connect_time:
                    connect_time = time.monotonic() + CONNECT_INTERVAL_S
                    for peer in peers:
                        torrent.connect_peer((peer, PORT))
                time.sleep(POLL_INTERVAL_S)
            connection.sendall(b"HTTP/1.0 204 No Content\r\n\r\n")
    while True:
        time.sleep(3600)


if __name__ == "__main__":
    main()
