"""A small file's open, read and close on the SMB connection that also carries a copy."""

import ctypes
import time
from concurrent.futures import ThreadPoolExecutor

from bench.session.probes import time_exchanges
from bench.session.testbed import (APPLICATION_PORT, HOME, OFFICE, REPLY_SIZE, SETTLE_S,
                                   Measurement, Testbed)

READ_SIZE = 1 << 20
OUTSTANDING_READ_COUNT = 4
SAMBA_CONFIG = """[global]
map to guest = bad user
guest account = root
smb ports = {port}
private dir = {directory}/samba
lock directory = {directory}/samba
state directory = {directory}/samba
cache directory = {directory}/samba
pid directory = {directory}/samba
ncalrpc dir = {directory}/samba
[files]
path = {directory}
guest ok = yes
"""


def measure_smb(testbed: Testbed) -> Measurement:
    """Time Samba's client library against smbd."""
    # Only this case needs the package.
    from samba.credentials import Credentials
    from samba.samba3 import libsmb_samba_internal, param

    network = testbed.network
    directory = network.get_node_directory(OFFICE)
    (directory / "samba").mkdir()
    config_file = directory / "smb.conf"
    config_file.write_text(SAMBA_CONFIG.format(port=APPLICATION_PORT, directory=directory))
    network.start_background(OFFICE, ["smbd", "--foreground", "--no-process-group",
                                      f"--log-basename={directory}/samba", "-s", config_file])
    # The library connects only to port 445.
    host, port = testbed.address
    network.run_command(HOME, ["nft", "table ip smb { chain output { type nat hook output "
                               f"priority -100; tcp dport 445 dnat to :{port}; }}; }}"])
    time.sleep(SETTLE_S)
    parameters = param.get_context()
    parameters.load(str(config_file))
    parameters.set("smb ports", "445")
    credentials = Credentials()
    credentials.set_anonymous()

    def enter_home() -> None:
        with open(network.namespace_paths[HOME]) as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0

    with ThreadPoolExecutor(OUTSTANDING_READ_COUNT, initializer=enter_home) as executor:
        client = executor.submit(libsmb_samba_internal.Conn, host, "files", parameters,
                                 credentials, multi_threaded=True).result()
        download = client.create("download", DesiredAccess=1)
        end_time = time.monotonic() + testbed.run_time_s

        def copy_blocks() -> int:
            size = 0
            while time.monotonic() < end_time:
                size += len(client.read(download, size, READ_SIZE))
            return size

        def read_reply() -> None:
            file = client.create("reply", DesiredAccess=1)
            assert len(client.read(file, 0, REPLY_SIZE)) == REPLY_SIZE
            client.close(file)

        copies = [executor.submit(copy_blocks) for _ in range(OUTSTANDING_READ_COUNT)]
        latencies = time_exchanges(read_reply, testbed.run_time_s)
        return Measurement(latencies, testbed.compute_mbit(sum(copy.result() for copy in copies)))
