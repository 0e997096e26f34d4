"""Draws random faults, applies them on time, and records those that hit an endpoint."""

import heapq
import itertools
import random
import time

from bench.history import HISTORY_HEADER, format_fault
from bench.mesh import Mesh
from bench.network import EmulatedNetwork
from fault_injection.node_faults import Action, NodeFaults

# A repaired relay counts as a route again after this long.
RELAY_RECOVERY_S = 2
MAX_FAULTY_RELAY_COUNT = 2
ENDPOINT_FAULT_GAP_S = 6
RELAY_FAULTS = ["kill", "kill_old_disk", "pause", "cut", "cut_inbound", "cut_outbound", "small_mtu"]
ENDPOINT_FAULTS = RELAY_FAULTS[:-1]
# The limit of each state of a firewall on UDP, in Mbit/s.
UDP_LIMITS = {"udp_open": None, "udp_blocked": 0, "udp_policed": 2}


class Injector:
    """Keeps faults on the relays and, one at a time, on the endpoints of a running mesh."""

    def __init__(self, network: EmulatedNetwork, mesh: Mesh, seed: int) -> None:
        self._network = network
        self._random = random.Random(seed)
        names = network.scenario.node_names
        self.history_lines = [HISTORY_HEADER] + [
            f"0 {index} offer 0 opener 0 0 -"
            for index, name in enumerate(names) if name.startswith("office")]
        self._healthy_relays = [name for name in names if name.startswith("relay")]
        self._endpoints = [name for name in names if name not in self._healthy_relays]
        self._timers: list[tuple[float, int, Action]] = []
        self._timer_ids = itertools.count()
        self._remaining_count = 0
        self.faults = NodeFaults(network, mesh, self._random)

    def run(self, fault_count: int) -> None:
        """Inject `fault_count` faults, and return when the last one is repaired."""
        self._remaining_count = fault_count
        for _ in range(MAX_FAULTY_RELAY_COUNT):
            self._schedule(0, self._fail_relay)
        self._schedule(1, self._fail_endpoint)
        while self._timers:
            deadline, _, action = heapq.heappop(self._timers)
            time.sleep(max(0.0, deadline - time.monotonic()))
            action()

    def start_firewall_changes(self, seed: int) -> None:
        """Make run() also change the firewalls of the homes, which excuses no stall."""
        generator = random.Random(seed)
        homes = [name for name in self._endpoints if name.startswith("home")]

        def change_firewall() -> None:
            home, state = generator.choice(homes), generator.choice(list(UDP_LIMITS))
            self.faults.count_fault(home, state)
            self._network.limit_udp(home, UDP_LIMITS[state])
            if self._remaining_count > 0:
                self._schedule(generator.uniform(0.5, 3), change_firewall)

        self._schedule(0, change_firewall)

    def _schedule(self, delay_s: float, action: Action) -> None:
        heapq.heappush(self._timers, (time.monotonic() + delay_s, next(self._timer_ids), action))

    def _fail_relay(self) -> None:
        if self._remaining_count == 0:
            return
        relay = self._healthy_relays.pop(self._random.randrange(len(self._healthy_relays)))
        repair = self._apply_fault(relay, self._random.choice(RELAY_FAULTS))
        duration_s = self._random.uniform(0.3, 4.5)
        self._schedule(duration_s, repair)
        self._schedule(duration_s + RELAY_RECOVERY_S, lambda: self._healthy_relays.append(relay))
        self._schedule(duration_s + self._random.uniform(0.1, 1), self._fail_relay_if_spare)

    def _fail_relay_if_spare(self) -> None:
        if len(self._healthy_relays) > 1:
            self._fail_relay()
        else:
            self._schedule(0.1, self._fail_relay_if_spare)

    def _fail_endpoint(self) -> None:
        if self._remaining_count == 0:
            return
        node = self._random.choice(self._endpoints)
        fault = self._random.choice(ENDPOINT_FAULTS)
        begin_ns = time.monotonic_ns()
        repair = self._apply_fault(node, fault)

        def finish_fault() -> None:
            repair()
            self._record_fault(node, fault, begin_ns)
            self._schedule(ENDPOINT_FAULT_GAP_S, self._fail_endpoint)

        self._schedule(self._random.choice([0.5, 2, 5, 15]), finish_fault)

    def _record_fault(self, node: str, fault: str, begin_ns: int) -> None:
        event_type = fault.partition("_")[0].replace("kill", "crash")
        self.history_lines += format_fault(self._network.scenario.nodes[node].index, event_type,
                                           begin_ns, time.monotonic_ns())

    def _apply_fault(self, node: str, fault: str) -> Action:
        """Return the action that repairs the fault."""
        self._remaining_count -= 1
        return self.faults.apply_fault(node, fault)
