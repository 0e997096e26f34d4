"""Runs one system through one scenario on this machine's share of the nodes."""

import heapq
import os
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from operator import itemgetter
from typing import Any

from bench.history import HistoryRecorder
from bench.load import Load
from bench.network import EmulatedNetwork, Network
from bench.programs import BenchError, Json
from bench.release import Release
from bench.systems import System
from bench.timeline import TimelineRecorder
from bench.usage import (CoreTimes, ProcessSnapshot, Usage, read_core_times_s,
                         read_tcp_memory_fraction)

RESULT_VERSION = 4
# Added to the settle time for each local node, so that the last daemon to start gets all of it.
NODE_START_S = 0.01
# Machines agree on an event's nodes this long before it is due, so a lost machine cannot delay it.
EVENT_LEAD_NS = 500_000_000
EVENT_TIMEOUT_S = 0.4
DRAIN_POLL_INTERVAL_S = 0.1
DRAIN_ROUND_TIMEOUT_S = 2.0
RELEASE_POLL_INTERVAL_S = 0.25
# Covers an acceptor's wait for two stall timeouts, after a script's idle period.
HISTORY_DRAIN_TIMEOUT_S = 45
REPORTED_COMMAND_COUNT = 6
# Precedes every event.
DISTANT_PAST_NS = -10**18


def sleep_until(deadline_ns: int) -> None:
    time.sleep(max(0, deadline_ns - time.monotonic_ns()) / 1e9)


class EventPlayer:
    """Applies the scenario's events. Machine 0 resolves their nodes from all machines' counters."""

    def __init__(self, network: EmulatedNetwork, origin_ns: int,
                 history: HistoryRecorder | None) -> None:
        self._network = network
        self._history = history
        self._lead_ns = EVENT_LEAD_NS if network.cluster.is_distributed else 0
        self._origin_ns = origin_ns
        self._next_time_ns: int | None = network.call_emulator(
            "poll_events", time_ns=DISTANT_PAST_NS, counters=[])["next_time_ns"]

    def has_pending_events(self) -> bool:
        return (self._next_time_ns is not None
                and self._next_time_ns <= self._network.scenario.duration_s * 1e9)

    def play_until(self, time_ns: int) -> None:
        while self._next_time_ns is not None and self._next_time_ns <= time_ns:
            sleep_until(self._origin_ns + self._next_time_ns - self._lead_ns)
            counters = self._network.call_emulator("list_counters")["counters"]
            try:
                reply = self._network.cluster.combine_values(counters, self._poll_events,
                                                             EVENT_TIMEOUT_S)
            except BenchError as error:
                print(f"skipping the remaining events: {error}", file=sys.stderr)
                self._next_time_ns = None
                return
            sleep_until(self._origin_ns + self._next_time_ns)
            for event in reply["events"]:
                if self._history:
                    self._history.record_event(event)
                self._network.apply_scenario_event(event)
            self._next_time_ns = reply["next_time_ns"]

    def _poll_events(self, counters_by_machine: list[Any]) -> Json:
        return self._network.call_emulator(
            "poll_events", time_ns=self._next_time_ns,
            counters=[row for rows in counters_by_machine for row in rows])


@dataclass(frozen=True)
class UsageSample:
    time_s: float
    cores: CoreTimes
    command_cpu_s: dict[str, float]
    tcp_memory_fraction: float | None
    emulator: Usage
    load_generators: Usage
    daemons: dict[str, Usage]  # By node.


def sample_usage(network: Network, load: Load) -> UsageSample:
    snapshot = ProcessSnapshot()
    return UsageSample(
        time.monotonic(), read_core_times_s(), snapshot.command_cpu_s,
        read_tcp_memory_fraction(),
        snapshot.get_tree_usage(network.emulator.process.pid)
        if isinstance(network, EmulatedNetwork) else Usage(),
        sum((snapshot.get_tree_usage(each.process.pid) for each in load.processes), Usage()),
        {node: sum((daemon.get_usage(snapshot) for daemon in daemons), Usage())
         for node, daemons in network.daemons.items()})


def describe_machine(network: Network, first: UsageSample, last: UsageSample) -> Json:
    """CPU figures are in cores, averaged between the two samples."""
    interval_s = last.time_s - first.time_s
    core_count = len(os.sched_getaffinity(0))
    command_cores = [(command, (cpu_s - first.command_cpu_s.get(command, 0)) / interval_s)
                     for command, cpu_s in last.command_cpu_s.items()]
    return {
        "host_index": network.cluster.host_index,
        "core_count": core_count,
        "cpu_load": 1 - (last.cores.idle_s - first.cores.idle_s) / interval_s / core_count,
        "steal_cores": (last.cores.steal_s - first.cores.steal_s) / interval_s,
        "busiest_commands": dict(heapq.nlargest(REPORTED_COMMAND_COUNT, command_cores,
                                                key=itemgetter(1))),
        "tcp_memory_fraction": first.tcp_memory_fraction,
        "emulator_cores": (last.emulator.cpu_s - first.emulator.cpu_s) / interval_s,
        "load_generator_cores":
            (last.load_generators.cpu_s - first.load_generators.cpu_s) / interval_s,
        "daemons": [{"node": node, "role": network.scenario.nodes[node].role,
                     "cores": (usage.cpu_s - first.daemons[node].cpu_s) / interval_s,
                     "run_queue_wait_fraction": max(
                         0, usage.run_queue_wait_s - first.daemons[node].run_queue_wait_s)
                     / interval_s,
                     "rss_mb": usage.rss_mb} for node, usage in last.daemons.items()],
        "exited_daemons": {
            f"{node}/{daemon.log_file.stem}": daemon.log_file.read_text(errors="replace")[-1000:]
            for node, daemons in network.daemons.items()
            for daemon in daemons if daemon.has_exited()},
    }


def read_emulator_status(network: Network) -> Json:
    return network.call_emulator("get_status") if isinstance(network, EmulatedNetwork) else {}


def read_clock_offset_ns(network: Network) -> int:
    """Return the reference clock, which is the last machine's, minus this machine's."""
    return int(read_emulator_status(network).get("clock_offset_ns", 0))


def agree_on_origin(network: Network) -> int:
    """Wait for all machines, and return the scenario's time zero on the reference clock."""
    def choose_origin(node_counts: list[int]) -> int:
        delay_s = network.scenario.settle_s + NODE_START_S * max(node_counts)
        return time.monotonic_ns() + read_clock_offset_ns(network) + int(delay_s * 1e9)

    if isinstance(network, EmulatedNetwork):
        network.call_emulator("wait_until_synchronized")
    return network.cluster.combine_values(len(network.local_nodes), choose_origin)


def wait_until_drained(network: Network, is_finished: Callable[[], bool], deadline_ns: int) -> None:
    """Wait until `is_finished` holds on every machine, whose clients may still need this one."""
    try:
        while not network.cluster.have_all_finished(
                is_finished(), time.monotonic_ns() >= deadline_ns, DRAIN_ROUND_TIMEOUT_S):
            time.sleep(DRAIN_POLL_INTERVAL_S)
    except BenchError:
        sleep_until(deadline_ns)


def play_timeline(network: Network, load: Load, history: HistoryRecorder | None,
                  release: Release | None, origin_ns: int) -> list[UsageSample]:
    """Return at the scenario's end, with the usage at the end of the warm-up and now."""
    scenario = network.scenario
    samples: list[UsageSample] = []
    events = (EventPlayer(network, origin_ns, history)
              if isinstance(network, EmulatedNetwork) else None)
    # A step that returns True ends the run.
    steps: list[tuple[float, Callable[[], bool | None]]] = [
        (scenario.warmup_s, lambda: samples.append(sample_usage(network, load))),
        (scenario.duration_s, lambda: None)]
    if history:
        steps += [(0, history.start_opening), (history.get_stop_time_s(), history.stop_opening)]
    if release:
        def is_release_finished() -> bool:
            assert release
            # Rounds that wait for a slow machine fall behind their schedule.
            is_overdue = time.monotonic_ns() - origin_ns > scenario.duration_s * 1e9
            has_pending_events = events is not None and events.has_pending_events()
            return network.cluster.have_all_finished(
                release.is_finished(has_pending_events), is_overdue, DRAIN_ROUND_TIMEOUT_S)

        poll_count = int((scenario.duration_s - scenario.warmup_s) / RELEASE_POLL_INTERVAL_S)
        steps += [(scenario.warmup_s + index * RELEASE_POLL_INTERVAL_S, is_release_finished)
                  for index in range(1, poll_count)]
    for time_s, run_step in sorted(steps, key=itemgetter(0)):
        if events:
            events.play_until(int(time_s * 1e9))
        sleep_until(origin_ns + int(time_s * 1e9))
        if run_step():
            break
    return [*samples, sample_usage(network, load)]


def run_scenario(system: System, load: Load, history: HistoryRecorder | None = None,
                 release: Release | None = None, timeline: TimelineRecorder | None = None) -> Json:
    """Return this machine's results, for report.build_report()."""
    network = system.network
    scenario = network.scenario
    reference_origin_ns = agree_on_origin(network)
    start_ns, start_offset_ns = time.monotonic_ns(), read_clock_offset_ns(network)
    origin_ns = reference_origin_ns - start_offset_ns
    if isinstance(network, EmulatedNetwork):
        network.call_emulator("set_origin", origin_ns=origin_ns)
    load.start_traffic(origin_ns)
    if timeline:
        timeline.start(origin_ns)
    system.start_daemons()
    if release:
        release.start_fetches(origin_ns)
    samples = play_timeline(network, load, history, release, origin_ns)

    end_ns = min(origin_ns + int(scenario.duration_s * 1e9), time.monotonic_ns())
    wait_until_drained(network, load.is_finished, end_ns + int(scenario.drain_timeout_s * 1e9))
    if release:
        # The emulator reports only whole seconds of traffic.
        sleep_until(end_ns + 1_100_000_000)
    timeline_result = {"timeline": timeline.collect_timeline()} if timeline else {}
    raw_results, stream_counts = load.collect_results()
    machine = describe_machine(network, *samples) | read_emulator_status(network)
    if isinstance(network, EmulatedNetwork):
        raw_results.append(network.call_emulator("get_results")["results"])
    if release:
        raw_results.append(release.collect_results())
    share = {"version": RESULT_VERSION, "scenario_arguments": scenario.arguments,
             "host_count": len(network.cluster.hosts), "nodes": network.local_nodes,
             "machine": machine, "raw_results": raw_results, "stream_counts": dict(stream_counts),
             **timeline_result}
    if history:
        wait_until_drained(network, history.is_finished, end_ns + HISTORY_DRAIN_TIMEOUT_S * 10**9)
        drift = (read_clock_offset_ns(network) - start_offset_ns) / (time.monotonic_ns() - start_ns)
        share["history"] = history.collect_history(
            lambda time_ns: time_ns - origin_ns + int(drift * (time_ns - start_ns)))
    system.save_diagnostics()
    return share
