"""The hosts that programs under test run on: emulated ones, or the loopback device."""

import ctypes
import json
import os
import signal
import socket
import subprocess
import threading
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self

from bench.cluster import Cluster, place_nodes
from bench.kernel_shaper import list_setup_commands, make_rate_command
from bench.programs import EMULATOR, BenchError, Command, Json, JsonProcess, run_checked
from bench.scenario import Scenario
from bench.usage import ProcessSnapshot, Usage

CONTROL_PROTOCOL_VERSION = 3
# With fewer, the programs under test need the emulator's core too.
MIN_CORE_COUNT_FOR_RESERVATION = 4
# The node's own host does the translation: its UDP leaves from another port, and only replies to a
# mapping get in.
NAT_RULES = """table ip nat {{
  chain outbound {{ type nat hook postrouting priority srcnat; oifname wan0 {translation}; }}
  chain inbound {{ type filter hook input priority filter; iifname wan0 ct state new drop; }}
}}"""
NAT_TRANSLATIONS = {
    "port-restricted": "udp sport 7400 masquerade to :17400",
    "symmetric": "meta l4proto udp masquerade fully-random",
}
# Unlike an output hook, the egress hook does not tell the sender of a drop.
UDP_LIMIT_RULES = """add table netdev udp_limit
delete table netdev udp_limit
table netdev udp_limit {{
  chain inbound {{ type filter hook ingress device wan0 priority 0; meta l4proto udp {action}; }}
  chain outbound {{ type filter hook egress device wan0 priority 0; meta l4proto udp {action}; }}
}}"""


def can_emulate() -> bool:
    """Return whether this process may create network namespaces with TUN devices."""
    command = ["unshare", "--net", "test", "-w", "/dev/net/tun"]
    return subprocess.run(command, stderr=subprocess.DEVNULL).returncode == 0


class Daemon:
    """A background program that can be killed and started again."""

    def __init__(self, command: Command, log_file: Path) -> None:
        self.log_file = log_file
        self._command = command
        self._finished_usage = Usage()
        self._process: subprocess.Popen[bytes] | None = None
        self._is_paused = False

    def start(self) -> None:
        """The program is killed when the calling thread ends. Does nothing if it is running."""
        if self._process is None:
            with self.log_file.open("ab") as log:
                self._process = subprocess.Popen(
                    ["setpriv", "--pdeathsig=KILL", *self._command], stdin=subprocess.DEVNULL,
                    stdout=log, stderr=log, start_new_session=True)

    def send_signal(self, signal_number: int) -> None:
        if self._process is not None and self._process.returncode is None:
            os.killpg(self._process.pid, signal_number)
            self._is_paused = signal_number == signal.SIGSTOP

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        if self._process is not None and self._process.returncode is None:
            _, self._process.returncode, resources = os.wait4(self._process.pid, 0)
            self._finished_usage += Usage(resources.ru_utime + resources.ru_stime)
        self._process = None

    def get_pid(self) -> int | None:
        """Return None unless the program has been started and not killed."""
        process = self._process
        return process.pid if process else None

    def has_exited(self) -> bool:
        """Return whether the program ended other than through kill()."""
        return self._process is not None and self._process.poll() is not None

    def check_running(self) -> None:
        """Raise BenchError if has_exited()."""
        if self.has_exited():
            raise BenchError(f"a program exited by itself; {self.log_file} ends with:\n"
                             f"{self.log_file.read_text()[-2000:]}")

    def is_responsive(self) -> bool:
        """Return whether the program is running and not paused."""
        return self._process is not None and not self._is_paused and not self.has_exited()

    def get_usage(self, snapshot: ProcessSnapshot) -> Usage:
        if self._process is None:
            return self._finished_usage
        return self._finished_usage + snapshot.get_tree_usage(self._process.pid)


class Network:
    """Runs every node of a scenario on this machine's loopback device, unshaped.

    As a context manager it ends every program that it started. Files go under `directory`.
    """

    # Where a server listens to be reachable from every node.
    LISTEN_ADDRESS = "127.0.0.1"

    def __init__(self, scenario: Scenario, directory: Path, cluster: Cluster | None = None) -> None:
        self.scenario = scenario
        self.directory = directory
        self.cluster = cluster or Cluster()
        self.local_nodes = scenario.node_names
        # The system under test, by node: what kill, restart, pause and resume act on.
        self.daemons: dict[str, list[Daemon]] = defaultdict(list)
        self._background: list[Daemon] = []
        self._daemon_prefixes: dict[str, Command] = {}
        self._ports: dict[tuple[str, int], int] = {}
        directory.mkdir(parents=True, exist_ok=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        for daemons in [self._background, *self.daemons.values()]:
            for daemon in daemons:
                daemon.kill()

    def get_address(self, node: str) -> str:
        return "127.0.0.1"

    def get_port(self, node: str, port: int) -> int:
        """Return the real port that stands for the node's `port`."""
        while (node, port) not in self._ports:
            with socket.create_server(("127.0.0.1", 0)) as probe:
                if probe.getsockname()[1] not in self._ports.values():
                    self._ports[node, port] = probe.getsockname()[1]
        return self._ports[node, port]

    def wrap_command(self, node: str, command: Command) -> Command:
        """Return a command that runs `command` on the node, in the same process."""
        return command

    def get_node_directory(self, node: str) -> Path:
        (self.directory / node).mkdir(exist_ok=True)
        return self.directory / node

    def run_command(self, node: str, command: Command) -> str:
        """Run `command` on the node and return its output; raises BenchError if it fails."""
        return run_checked(self.wrap_command(node, command))

    def set_congestion_control(self, algorithm: str) -> None:
        """Select the algorithm of TCP connections between nodes. Loopback keeps the machine's."""

    def enlarge_tcp_buffers(self) -> None:
        """Let one connection fill a long, fast, lossy path. Loopback keeps the machine's limits."""

    def start_background(self, node: str, command: Command) -> Daemon:
        """Start an application on the node. Events do not affect it."""
        daemon = self._make_daemon(node, "application", command)
        self._background.append(daemon)
        daemon.start()
        return daemon

    def add_daemon(self, node: str, name: str, command: Command) -> None:
        """Register a program of the system under test, which logs to NODE/NAME.log."""
        self.daemons[node].append(self._make_daemon(
            node, name, [*self._daemon_prefixes.get(node, []), *command]))

    def start_daemons(self) -> None:
        for daemons in self.daemons.values():
            for daemon in daemons:
                daemon.start()

    def apply_process_action(self, action: str, node: str) -> None:
        """Apply kill, restart, pause or resume to the node's daemons; ignore other actions."""
        for daemon in self.daemons.get(node, []):
            if action in ("kill", "restart"):
                daemon.kill()
            if action == "restart":
                daemon.start()
            if action in ("pause", "resume"):
                daemon.send_signal(signal.SIGSTOP if action == "pause" else signal.SIGCONT)

    def _make_daemon(self, node: str, name: str, command: Command) -> Daemon:
        log_file = self.get_node_directory(node) / f"{name}.log"
        return Daemon(self.wrap_command(node, command), log_file)


class EmulatedNetwork(Network):
    """Gives each of this machine's nodes a network namespace on the emulated WAN. Needs root.

    With `qdisc`, that kernel qdisc shapes the nodes that have a token bucket.
    """

    LISTEN_ADDRESS = "0.0.0.0"

    def __init__(self, scenario: Scenario, directory: Path, cluster: Cluster | None = None,
                 qdisc: str | None = None, emulator_options: Sequence[str] = ()) -> None:
        super().__init__(scenario, directory, cluster)
        self._qdisc = qdisc
        self.placement = place_nodes(scenario, len(self.cluster.hosts))
        self.emulator = JsonProcess("vantage-emulator", [
            EMULATOR, *scenario.arguments, f"--hosts={','.join(self.cluster.hosts)}",
            f"--host-index={self.cluster.host_index}", f"--port={self.cluster.port}",
            f"--placement={','.join(map(str, self.placement))}",
            *(["--no-token-buckets"] if qdisc else []), *emulator_options])
        self._control_lock = threading.Lock()
        self._program_cores = os.sched_getaffinity(0)
        reply = self.call_emulator("list_namespaces")
        if reply["version"] != CONTROL_PROTOCOL_VERSION:
            raise BenchError(f"vantage-emulator has control protocol version {reply['version']}, "
                             f"expected {CONTROL_PROTOCOL_VERSION}: rebuild it")
        self.namespace_paths: dict[str, str] = reply["namespaces"]
        self._emulator_thread_ids: list[int] = reply["thread_ids"]
        self.local_nodes = list(self.namespace_paths)
        for node in self.local_nodes:
            if translation := NAT_TRANSLATIONS.get(scenario.nodes[node].nat):
                self.run_command(node, ["nft", NAT_RULES.format(translation=translation)])
                self.run_command(
                    node, ["sysctl", "net.netfilter.nf_conntrack_udp_timeout_stream=30"])
            if scenario.nodes[node].udp_limit_mbit >= 0:
                self.limit_udp(node, scenario.nodes[node].udp_limit_mbit)
            if qdisc and scenario.nodes[node].burst_bytes:
                for command in list_setup_commands(qdisc, scenario.nodes[node]):
                    self.run_command(node, command)

    def close(self) -> None:
        super().close()
        self.emulator.close_input()
        self.emulator.process.wait()
        self.emulator.close()

    def get_address(self, node: str) -> str:
        return self.scenario.nodes[node].address

    def get_port(self, node: str, port: int) -> int:
        return port

    def wrap_command(self, node: str, command: Command) -> Command:
        return ["taskset", "--cpu-list", ",".join(map(str, self._program_cores)),
                "nsenter", f"--net={self.namespace_paths[node]}", *command]

    def reserve_emulator_cores(self, keeps_awake: bool = False) -> None:
        """Give each emulator thread a core that the programs that start from now on do not use.

        Those threads have real-time priority, and Linux leaves a program that they preempt waiting
        for milliseconds, even while other cores are idle. A run on several machines reserves none:
        there a pinned emulator made packets between the machines late.

        A halted virtual core wakes late, so `keeps_awake` runs an idle-priority loop on each of
        those cores. That about halves the p99 of the timing error. It is off because it makes
        stalls longer under a CPU quota; use it on a dedicated machine. See
        journal/emulator_shards.md.
        """
        cores = sorted(self._program_cores)
        if self.cluster.is_distributed or len(cores) < max(MIN_CORE_COUNT_FOR_RESERVATION,
                                                           2 * len(self._emulator_thread_ids)):
            return
        pid = self.emulator.process.pid
        # Runs that share a machine are likely to choose different cores.
        for index, thread_id in enumerate(self._emulator_thread_ids, start=pid):
            self._program_cores.remove(core := cores[index % len(cores)])
            os.sched_setaffinity(thread_id, {core})
            if keeps_awake:
                loop = Daemon(["chrt", "--idle", "0", "taskset", "--cpu-list", str(core),
                               "sh", "-c", "while :; do :; done"], Path(os.devnull))
                self._background.append(loop)
                loop.start()
        os.sched_setaffinity(pid, self._program_cores)

    def reserve_office_cores(self, core_count: int) -> None:
        """Give each local office's daemon cores that the test bed and the other nodes leave.

        A real office shares its machine with neither. On shared cores its event loop waits about as
        long as it computes, and then sends in bursts. See journal/where_the_time_goes.md.
        """
        offices = [node for node in self.local_nodes if self.scenario.nodes[node].role == "office"]
        cores = sorted(self._program_cores)
        if core_count < 1 or core_count * len(offices) >= len(cores):
            raise BenchError(f"office_cores={core_count} must be positive, and leave one of "
                             f"{len(cores)} cores beside {len(offices)} offices")
        for office in offices:
            reserved_cores = [cores.pop() for _ in range(core_count)]
            self._daemon_prefixes[office] = ["taskset", "--cpu-list",
                                             ",".join(map(str, reserved_cores))]
        self._program_cores = set(cores)
        for thread_id in (self.emulator.process.pid, *self._emulator_thread_ids):
            # A thread that has a core of its own keeps it.
            if len(os.sched_getaffinity(thread_id)) > 1:
                os.sched_setaffinity(thread_id, self._program_cores)

    def set_congestion_control(self, algorithm: str) -> None:
        # A namespace's default may only be an algorithm that the whole machine allows; a route's
        # may be any.
        for node in self.local_nodes:
            self.run_command(node, ["ip", "route", "replace", "10.0.0.0/8", "dev", "wan0",
                                    "congctl", algorithm])

    def enlarge_tcp_buffers(self) -> None:
        for node in self.local_nodes:
            self.run_command(node, ["sysctl", "net.ipv4.tcp_rmem=4096 131072 67108864",
                                    "net.ipv4.tcp_wmem=4096 16384 67108864"])

    def limit_udp(self, node: str, limit_mbit: float | None) -> None:
        """Police the node's UDP in each direction. 0 blocks it, and None removes the limit."""
        action = "accept" if limit_mbit is None else "drop"
        if limit_mbit:
            action = f"limit rate over {round(limit_mbit * 125_000)} bytes/second drop"
        self.run_command(node, ["nft", UDP_LIMIT_RULES.format(action=action)])

    def create_socket(self, node: str, kind: socket.SocketKind) -> socket.socket:
        """Return an IPv4 socket of this process that belongs to the node's namespace."""
        def create_in_namespace() -> socket.socket:
            with open(self.namespace_paths[node]) as namespace:
                if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), 0) != 0:
                    raise OSError(ctypes.get_errno(), f"enter the network namespace of {node}")
            return socket.socket(socket.AF_INET, kind)

        # setns() moves only the calling thread, so a temporary thread leaves the caller in place.
        with ThreadPoolExecutor(1) as executor:
            return executor.submit(create_in_namespace).result()

    def call_emulator(self, command: str, **arguments: Any) -> Json:
        with self._control_lock:
            self.emulator.send_message({"command": command, **arguments})
            return self.emulator.receive_message()

    def get_sent_bytes(self) -> dict[str, int]:
        """Return the IP bytes that each local node has sent."""
        return {self.scenario.node_names[index]: sent_bytes
                for index, sent_bytes, *_ in self.call_emulator("list_counters")["counters"]}

    def inject_event(self, action: str, **fields: Any) -> None:
        """Apply an event now. The arguments are the keys of a scenario's [[event]] table."""
        lines = [f"{key} = {json.dumps(value)}"
                 for key, value in {"action": action, **fields}.items()]
        self._apply_to_hosts(self.call_emulator("inject_event", fields="\n".join(lines)))

    def apply_scenario_event(self, event: Json) -> None:
        """Apply an event that the emulator's poll_events command returned."""
        self.call_emulator("apply_event", index=event["index"], nodes=event["nodes"])
        self._apply_to_hosts(event)

    def _apply_to_hosts(self, event: Json) -> None:
        for index in event["nodes"]:
            node = self.scenario.nodes[self.scenario.node_names[index]]
            self.apply_process_action(event["action"], node.name)
            if self._qdisc and node.burst_bytes:
                for direction, rate_mbit in event["rates_mbit"].items():
                    self.run_command(
                        node.name, make_rate_command(self._qdisc, node, direction, rate_mbit))
