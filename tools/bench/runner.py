"""Runs one system through one scenario on this machine's share of the nodes."""

import os
import sys
import time
from dataclasses import dataclass
from typing import Any

from bench.load import Load
from bench.network import EmulatedNetwork, Network
from bench.programs import BenchError, Json
from bench.systems import System
from bench.usage import ProcessSnapshot, Usage, read_machine_cpu_s

RESULT_VERSION = 1
# Added to the settle time for each local node, so that the last daemon to start gets all of it.
NODE_START_S = 0.01
# A machine that answers later than this during a run counts as lost.
EVENT_TIMEOUT_S = 5.0
# Precedes every event.
DISTANT_PAST_NS = -10**18


def sleep_until(deadline_ns: int) -> None:
    time.sleep(max(0, deadline_ns - time.monotonic_ns()) / 1e9)


class EventPlayer:
    """Applies the scenario's events. Machine 0 resolves their nodes from all machines' counters."""

    def __init__(self, network: EmulatedNetwork, origin_ns: int) -> None:
        self._network = network
        self._origin_ns = origin_ns
        self._next_time_ns: int | None = network.call_emulator(
            "poll_events", time_ns=DISTANT_PAST_NS, counters=[])["next_time_ns"]

    def play_until(self, time_ns: int) -> None:
        while self._next_time_ns is not None and self._next_time_ns <= time_ns:
            sleep_until(self._origin_ns + self._next_time_ns)
            counters = self._network.call_emulator("list_counters")["counters"]
            try:
                reply = self._network.cluster.combine_values(counters, self._poll_events,
                                                             EVENT_TIMEOUT_S)
            except BenchError as error:
                print(f"skipping the remaining events: {error}", file=sys.stderr)
                self._next_time_ns = None
                return
            for event in reply["events"]:
                self._network.apply_scenario_event(event)
            self._next_time_ns = reply["next_time_ns"]

    def _poll_events(self, counters_by_machine: list[Any]) -> Json:
        return self._network.call_emulator(
            "poll_events", time_ns=self._next_time_ns,
            counters=[row for rows in counters_by_machine for row in rows])


@dataclass(frozen=True)
class UsageSample:
    time_s: float
    machine_cpu_s: float
    emulator: Usage
    load_generators: Usage
    daemons: dict[str, Usage]  # By node.


def sample_usage(network: Network, load: Load) -> UsageSample:
    snapshot = ProcessSnapshot()
    return UsageSample(
        time.monotonic(), read_machine_cpu_s(),
        snapshot.get_tree_usage(network.emulator.process.pid)
        if isinstance(network, EmulatedNetwork) else Usage(),
        sum((snapshot.get_tree_usage(each.process.pid) for each in load.processes), Usage()),
        {node: sum((daemon.get_usage(snapshot) for daemon in daemons), Usage())
         for node, daemons in network.daemons.items()})


def describe_machine(network: Network, first: UsageSample, last: UsageSample) -> Json:
    """CPU figures are in cores, averaged between the two samples."""
    interval_s = last.time_s - first.time_s
    core_count = len(os.sched_getaffinity(0))
    return {
        "host_index": network.cluster.host_index,
        "core_count": core_count,
        "cpu_load": (last.machine_cpu_s - first.machine_cpu_s) / interval_s / core_count,
        "emulator_cores": (last.emulator.cpu_s - first.emulator.cpu_s) / interval_s,
        "load_generator_cores":
            (last.load_generators.cpu_s - first.load_generators.cpu_s) / interval_s,
        "daemons": [{"node": node, "role": network.scenario.nodes[node].role,
                     "cores": (usage.cpu_s - first.daemons[node].cpu_s) / interval_s,
                     "rss_mb": usage.rss_mb} for node, usage in last.daemons.items()],
        "exited_daemons": {
            f"{node}/{daemon.log_file.stem}": daemon.log_file.read_text(errors="replace")[-1000:]
            for node, daemons in network.daemons.items()
            for daemon in daemons if daemon.has_exited()},
    }


def agree_on_origin(network: Network) -> int:
    """Wait for all machines, and return the scenario's time zero on this one's clock."""
    origin_ns = network.cluster.combine_values(len(network.local_nodes), lambda counts: int(
        (time.monotonic() + network.scenario.settle_s + NODE_START_S * max(counts)) * 1e9))
    if isinstance(network, EmulatedNetwork):
        origin_ns -= network.call_emulator("get_status").get("clock_offset_ns", 0)
        network.call_emulator("set_origin", origin_ns=origin_ns)
    return origin_ns


def run_scenario(system: System, load: Load) -> Json:
    """Return this machine's results, for report.build_report()."""
    network = system.network
    scenario = network.scenario
    origin_ns = agree_on_origin(network)
    load.start_traffic(origin_ns)
    system.start_daemons()
    events = EventPlayer(network, origin_ns) if isinstance(network, EmulatedNetwork) else None
    samples = []
    for time_s in (scenario.warmup_s, scenario.duration_s):
        if events:
            events.play_until(int(time_s * 1e9))
        sleep_until(origin_ns + int(time_s * 1e9))
        samples.append(sample_usage(network, load))

    deadline_ns = origin_ns + int((scenario.duration_s + scenario.drain_timeout_s) * 1e9)
    load.wait_until_finished(deadline_ns)
    if network.cluster.is_distributed:
        sleep_until(deadline_ns)  # Clients on other machines may still need this one.
    raw_results, stream_counts = load.collect_results()
    machine = describe_machine(network, *samples)
    if isinstance(network, EmulatedNetwork):
        raw_results.append(network.call_emulator("get_results")["results"])
        machine |= network.call_emulator("get_status")
    system.save_diagnostics()
    return {"version": RESULT_VERSION, "scenario_arguments": scenario.arguments,
            "host_count": len(network.cluster.hosts), "nodes": network.local_nodes,
            "machine": machine, "raw_results": raw_results, "stream_counts": dict(stream_counts)}
