"""The commands and the daemon of a machine differ in release from an upgrade until a restart."""

import json
import socket
import socketserver
import struct
import threading

import pytest
from cluster import format_toml, run_vantage

HELLO_FRAME_TYPE = 1
FRAME_HEADER = struct.Struct(">IQ")
# The reply of release 0.2.0 to "inspect_name". Its `ca revoke` reads every key.
INSPECTION_KEYS_OF_0_2_0 = {"office", "answered", "complete", "member", "latest_issued_at",
                            "dependent_home_count", "other_signer"}


def read_frame(stream):
    type_and_size, channel = FRAME_HEADER.unpack(stream.read(FRAME_HEADER.size))
    return type_and_size >> 24, channel, stream.read(type_and_size & 0xFFFFFF)


def encode_frame(frame_type, channel, payload):
    return FRAME_HEADER.pack(frame_type << 24 | len(payload), channel) + payload


@pytest.fixture
def config_of_0_2_0(cluster, office):
    """A configuration whose socket leads to `office`, but gives the replies of release 0.2.0."""
    class CallHandler(socketserver.StreamRequestHandler):
        def handle(self):
            hello, call = read_frame(self.rfile), read_frame(self.rfile)
            assert hello[0] == HELLO_FRAME_TYPE
            with socket.socket(socket.AF_UNIX) as daemon:
                daemon.connect(str(office.socket_path))
                daemon.sendall(encode_frame(*hello) + encode_frame(*call))
                frame_type, channel, payload = read_frame(daemon.makefile("rb"))
            if b"inspect_name" in call[2]:
                reply = json.loads(payload)
                payload = json.dumps({key: reply[key] for key in INSPECTION_KEYS_OF_0_2_0}).encode()
            self.wfile.write(encode_frame(frame_type, channel, payload))

    path = cluster.directory / "old.toml"
    path.write_text(format_toml({"state_dir": office.state_directory.name, "socket": "old.sock"}))
    with socketserver.UnixStreamServer(str(cluster.directory / "old.sock"), CallHandler) as server:
        thread = threading.Thread(target=server.serve_forever)
        thread.start()
        yield path
        server.shutdown()
        thread.join()


def test_revocation_works_with_the_replies_of_0_2_0(cluster, office, home, config_of_0_2_0):
    paris = cluster.add_node("paris", "office")
    cluster.start()
    arguments = ["ca", "revoke", "--dir", cluster.ca_directory, "--config", config_of_0_2_0]
    assert "Stored by: london, paris" in run_vantage(*arguments, home.name).stdout
    paris.stop()
    assert "unknown number" in run_vantage(*arguments, "paris", expected_code=1).stderr
