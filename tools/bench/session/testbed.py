"""A home and an office on the emulated WAN, with nginx as the source of downloads."""

import contextlib
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from bench.mesh import Mesh, format_keys
from bench.network import EmulatedNetwork
from bench.programs import Command
from bench.scenario import Scenario

HOME = "home"
OFFICE = "office"
SECOND_OFFICE = "second-office"
# What a second office does, if there is one: it serves the pulls, or shortens the route.
SECOND_OFFICE_JOBS = ("pulls", "relay")
HTTP_PORT = 7300
HTTP2_PORT = 7301
APPLICATION_PORT = 7302
REPLY_SIZE = 10_000
SETTLE_S = 3
WARMUP_S = 8
# Variants that use plain TCP with that congestion control. Any other is a service's class.
TCP_VARIANTS = ("bbr", "cubic")
NGINX_CONFIG = """daemon off; master_process off; pid nginx.pid; error_log stderr; events {{}}
http {{ access_log off; server {{ listen {}; listen {} http2; root .; }} }}
"""


@dataclass(frozen=True)
class Conditions:
    down_mbit: float
    rtt_ms: float
    loss_percent: float
    duration_s: float
    jitter_ms: float
    # Of a Linux tbf on the home's access link. Zero selects the emulator's FIFO.
    burst_kb: float
    second_office_job: str | None
    reply_kb: int
    is_persistent: bool


@dataclass(frozen=True)
class Measurement:
    latencies_s: list[float]  # Infinite for what never arrived.
    bulk_mbit: float


def write_scenario(directory: Path, conditions: Conditions) -> Path:
    def format_path(first: str, second: str, rtt_factor: float) -> tuple[str, str]:
        return "path", format_keys(between=[first, second], rtt_ms=conditions.rtt_ms * rtt_factor,
                                   loss_percent=conditions.loss_percent * min(1, rtt_factor))

    home_keys = format_keys(name=HOME, role=HOME, site=HOME, up_mbit=20,
                            down_mbit=conditions.down_mbit, buffer_ms=500)
    if conditions.jitter_ms:
        home_keys += format_keys(jitter_ms=conditions.jitter_ms, jitter_reorders=True)
    if conditions.burst_kb:
        home_keys += format_keys(burst_kb=conditions.burst_kb)
    is_relayed = conditions.second_office_job == "relay"
    tables = [("node", home_keys), format_path(HOME, OFFICE, 3 if is_relayed else 1)]
    offices = [OFFICE]
    if conditions.second_office_job:
        offices.append(SECOND_OFFICE)
        tables += [format_path(HOME, SECOND_OFFICE, 0.5 if is_relayed else 1),
                   format_path(OFFICE, SECOND_OFFICE, 0.5)]
    tables += [("node", format_keys(name=name, role="office", site=name, up_mbit=200,
                                    down_mbit=200, buffer_ms=100)) for name in offices]
    file = directory / "scenario.toml"
    file.write_text(format_keys(name="session", seed=1, settle_s=0, warmup_s=0, duration_s=1)
                    + "".join(f"[[{kind}]]\n{keys}" for kind, keys in tables))
    return file


class Testbed:
    """The home reaches the office's `port` at `address`, in the way that `variant` names."""

    def __init__(self, network: EmulatedNetwork, binary: Path, variant: str, port: int,
                 conditions: Conditions) -> None:
        self.conditions = conditions
        self.network = network
        self.run_time_s = WARMUP_S + conditions.duration_s
        pull_office = SECOND_OFFICE if conditions.second_office_job == "pulls" else OFFICE
        for office in {OFFICE, pull_office}:
            self._start_nginx(office)
        if variant in TCP_VARIANTS:
            network.set_congestion_control(variant)
            self.address = (network.get_address(OFFICE), port)
            self._pull_address = f"{network.get_address(pull_office)}:{HTTP_PORT}"
        else:
            mesh = Mesh(network, binary)
            mesh.add_service(OFFICE, "session", port, variant)
            mesh.add_service(pull_office, "web", HTTP_PORT)
            self.address = ("127.0.0.1", mesh.add_forward(HOME, f"session.{OFFICE}"))
            self._pull_address = f"127.0.0.1:{mesh.add_forward(HOME, f'web.{pull_office}')}"
            mesh.start()
        time.sleep(SETTLE_S)

    def open_connection(self) -> socket.socket:
        connection = self.network.create_socket(HOME, socket.SOCK_STREAM)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.settimeout(self.run_time_s)
        connection.connect(self.address)
        return connection

    @contextlib.contextmanager
    def run_client(self, command: Command) -> Iterator["subprocess.Popen[bytes]"]:
        """Run `command` at the home, with unbuffered pipes, until the context ends."""
        with subprocess.Popen(self.network.wrap_command(HOME, command), bufsize=0,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            try:
                yield process
            finally:
                process.kill()

    def measure_pulls(self, pull_count: int = 4) -> float:
        """Download with curl for `run_time_s`, and return the total goodput in Mbit/s."""
        command = ["curl", "--silent", "--noproxy", "*", "--output", "/dev/null",
                   "--max-time", str(self.run_time_s), "--write-out", "%{size_download}",
                   f"http://{self._pull_address}/download"]
        with contextlib.ExitStack() as stack:
            pulls = [stack.enter_context(self.run_client(command)) for _ in range(pull_count)]
            byte_count = sum(int(pull.communicate()[0]) for pull in pulls)
        return self.compute_mbit(byte_count)

    def compute_mbit(self, byte_count: int) -> float:
        return byte_count * 8e-6 / self.run_time_s

    def _start_nginx(self, office: str) -> None:
        directory = self.network.get_node_directory(office)
        (directory / "reply").write_bytes(bytes(REPLY_SIZE))
        with (directory / "download").open("wb") as sparse_file:
            sparse_file.truncate(1 << 36)
        (directory / "nginx.conf").write_text(NGINX_CONFIG.format(HTTP_PORT, HTTP2_PORT))
        self.network.start_background(office, ["nginx", "-p", directory, "-c", "nginx.conf"])


@contextlib.contextmanager
def open_network(conditions: Conditions, loopback_tcp: str | None) -> Iterator[EmulatedNetwork]:
    """`loopback_tcp` replaces the machine's congestion control between programs and daemons."""
    with tempfile.TemporaryDirectory(prefix="vantage-bench-") as name:
        directory = Path(name)
        with EmulatedNetwork(Scenario(write_scenario(directory, conditions)), directory,
                             qdisc="tbf" if conditions.burst_kb else None) as network:
            for prefix in ("127.0.0.0/8", "127.0.0.1") if loopback_tcp else ():
                network.run_command(OFFICE, ["ip", "route", "replace", "local", prefix, "dev", "lo",
                                             "table", "local", "congctl", str(loopback_tcp)])
            yield network
