"""A request on a forwarded connection that also downloads, as with HTTP/2 or ssh."""

import sys

from cluster import wait_until
from emulation import make_node, make_path, make_scenario, requires_emulator
from known_bugs import check_promise, mark_known_bug

from bench.mesh import Mesh
from bench.network import EmulatedNetwork

SERVER_PORT = 8080
RATE_MBIT = 10
RTT_MS = 40

# Sends zeros, and inserts a reply of 10 KB as soon as it has a request.
SERVER_PROGRAM = f"""
import select, socket
listener = socket.create_server(("127.0.0.1", {SERVER_PORT}))
print("listening", flush=True)
connection = listener.accept()[0]
while True:
    has_request = select.select([connection], [connection], [])[0]
    connection.sendall(connection.recv(1) * 10_000 if has_request else bytes(16_384))
"""

# Prints the number of bytes that arrive between its request and the reply.
CLIENT_PROGRAM = """
import socket, sys
connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])), timeout=60)
download = connection.makefile("rb")
assert download.read(3_000_000) == bytes(3_000_000)
connection.sendall(b"r")
size = 0
while (byte := download.read(1)) == bytes(1):
    size += 1
assert byte + download.read(9_999) == b"r" * 10_000
print(size)
"""


@requires_emulator
@mark_known_bug("a reply waits behind the download that is buffered on its own connection")
def test_request_within_a_download_keeps_p4(tmp_path):
    scenario = make_scenario(tmp_path, make_node("home", down_mbit=RATE_MBIT),
                             make_node("office", "office"), make_path("home", "office", RTT_MS))
    with EmulatedNetwork(scenario, tmp_path) as network:
        server = network.start_background("office", [sys.executable, "-c", SERVER_PROGRAM])
        mesh = Mesh(network)
        mesh.add_service("office", "assets", SERVER_PORT)
        port = mesh.add_forward("home", "assets.office")
        mesh.start()
        wait_until(lambda: "listening" in server.log_file.read_text(), "the server listens")
        size = int(network.run_command("home", [sys.executable, "-c", CLIENT_PROGRAM, str(port)]))
    # A lower bound of the latency, which does not depend on the host's load.
    latency_ms = 8 * size / (1000 * RATE_MBIT)
    check_promise(latency_ms <= 1.5 * RTT_MS, f"latency_ms={latency_ms}, rtt_ms={RTT_MS}")
