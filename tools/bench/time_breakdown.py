"""Turns the machines' timelines into one table of where a run's time went."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from statistics import fmean, median
from typing import Any

from bench.programs import Json
from bench.release import SUCCESS
from bench.scenario import Node, Scenario
from bench.timeline import STATUS_INTERVAL_S, MachineSample, StatusSample, UsageSample

Row = tuple[str, str]
# From vantage-loadgen: client, server, time or None, floor, and whether it met a stall.
Requests = Sequence[Sequence[Any]]


@dataclass(frozen=True)
class Window:
    begin_s: float
    end_s: float

    def compute_rates(self, samples: Sequence[Sequence[float]]) -> list[Any]:
        """Return each total's growth per second, interpolated. A sample begins with its time."""
        def interpolate(time_s: float) -> list[float]:
            index = min(max(bisect_left(samples, time_s, key=lambda row: row[0]), 1),
                        len(samples) - 1)
            before, after = samples[index - 1], samples[index]
            weight = min(max((time_s - before[0]) / (after[0] - before[0]), 0), 1)
            return [low + weight * (high - low) for low, high in zip(before, after)]

        first, last = interpolate(self.begin_s), interpolate(self.end_s)
        return [(high - low) / max(last[0] - first[0], 1e-9) for low, high in zip(first, last)]


@dataclass(frozen=True)
class Machine:
    core_count: int
    samples: list[MachineSample]


@dataclass(frozen=True)
class NodeTimeline:
    node: Node
    machine: Machine
    start_time_s: float
    ready_time_s: float
    usage: list[UsageSample]
    statuses: list[StatusSample]

    def list_statuses(self, window: Window) -> list[StatusSample]:
        return [each for each in self.statuses if window.begin_s <= each.time_s <= window.end_s]


@dataclass(frozen=True)
class Phase:
    name: str
    begin_s: float
    finish_times_s: dict[str, float]  # By node; infinite for one that never finished.


def read_timelines(scenario: Scenario, shares: list[Json]) -> dict[str, NodeTimeline]:
    timelines = {}
    for share in shares:
        timeline = share["timeline"]
        machine = Machine(share["machine"]["core_count"],
                          [MachineSample(*row) for row in timeline["machine"]])
        for name, fields in timeline["nodes"].items():
            timelines[name] = NodeTimeline(
                scenario.nodes[name], machine, timeline["start_time_s"],
                math.inf if fields["ready_time_s"] is None else fields["ready_time_s"],
                [UsageSample(*row) for row in fields["usage"]],
                [StatusSample(*row) for row in fields["status"]])
    return timelines


def find_quantile(values: Iterable[float], fraction: float) -> float:
    """By nearest rank."""
    ordered = sorted(values)
    return ordered[max(math.ceil(fraction * len(ordered)) - 1, 0)]


def format_seconds(duration_s: float) -> str:
    return "never" if math.isinf(duration_s) else f"{duration_s:.1f} s"


def measure_shares(timeline: NodeTimeline, window: Window) -> dict[str, float]:
    """Return fractions of the window. They overlap: a node computes while its links carry data."""
    usage = UsageSample(*window.compute_rates(timeline.usage))
    machine = MachineSample(*window.compute_rates(timeline.machine.samples))
    statuses = timeline.list_statuses(window)
    core_count = timeline.machine.core_count
    return {"event loop computing": usage.event_loop_cpu_s,
            "other threads": max(usage.daemon_cpu_s - usage.event_loop_cpu_s, 0),
            "`get` computing": usage.fetch_cpu_s,
            "sending": usage.sent_bytes * 8e-6 / timeline.node.up_mbit,
            "receiving": usage.received_bytes * 8e-6 / timeline.node.down_mbit,
            "disk": usage.blocked_sample_count,
            "run queue": usage.run_queue_wait_s,
            "bulk throttled": sum(each.bulk_limit_mbit is not None for each in statuses)
            / max(len(statuses), 1),
            "machine busy": machine.busy_s / core_count,
            "steal": machine.steal_s / core_count}


def average_shares(shares: list[dict[str, float]]) -> dict[str, float]:
    return {key: fmean(each[key] for each in shares) for key in shares[0]}


def format_shares(shares: dict[str, float]) -> str:
    return ", ".join(f"{name} {share:.1%}" for name, share in shares.items() if share > 0) or "none"


def describe_packets(timelines: list[NodeTimeline], window: Window) -> str:
    """Return the mean packet's cost and waits, after a semicolon."""
    total = UsageSample(*map(sum, zip(*(window.compute_rates(each.usage) for each in timelines))))
    if not (total.sent_packet_count and total.received_packet_count):
        return ""
    packet_count = total.sent_packet_count + total.received_packet_count
    return (f"; per packet {1e6 * total.daemon_cpu_s / packet_count:.0f} us of CPU, and queues of "
            f"{1e3 * total.uplink_queue_s / total.sent_packet_count:.1f} ms up, "
            f"{1e3 * total.downlink_queue_s / total.received_packet_count:.1f} ms down")


def describe_shares(name: str, timelines: dict[str, NodeTimeline], window: Window,
                    origin: str | None) -> list[Row]:
    shares = {node: measure_shares(timeline, window) for node, timeline in timelines.items()}
    groups = {f"{role}s": [node for node, timeline in timelines.items()
                           if timeline.node.role == role and node != origin]
              for role in ("home", "office")}
    if offices := groups["offices"]:
        busiest = max(offices, key=lambda node: shares[node]["event loop computing"])
        groups[f"busiest office, {busiest}"] = [busiest]
    if origin in timelines:
        groups["origin"] = [str(origin)]
    return [(f"{name}: {group}", format_shares(average_shares([shares[node] for node in nodes]))
             + describe_packets([timelines[node] for node in nodes], window))
            for group, nodes in groups.items() if nodes]


def describe_last_nodes(phase: Phase, timelines: dict[str, NodeTimeline], window: Window) -> str:
    """Compare the last tenth with the others, during the same window."""
    ordered = sorted(phase.finish_times_s, key=phase.finish_times_s.__getitem__)
    cut = len(ordered) - math.ceil(len(ordered) / 10)
    groups = [[timelines[name] for name in names] for names in (ordered[cut:], ordered[:cut])]
    if not groups[1]:
        return "too few nodes"
    shares = [average_shares([measure_shares(each, window) for each in group]) for group in groups]
    summaries: dict[str, Callable[[list[NodeTimeline]], str]] = {
        "median downlink": lambda group: f"{median(each.node.down_mbit for each in group):.0f}",
        "median uplink": lambda group: f"{median(each.node.up_mbit for each in group):.0f}",
        "symmetric NAT": lambda group:
            f"{fmean(each.node.nat == 'symmetric' for each in group):.0%}"}
    last_machines = {id(timelines[name].machine)
                     for name in ordered[-math.ceil(len(ordered) / 100):]}
    return "; ".join([
        *(f"{name} {' / '.join(map(summarize, groups))}" for name, summarize in summaries.items()),
        *(f"{key} {shares[0][key]:.1%} / {shares[1][key]:.1%}"
          for key in ("receiving", "run queue", "bulk throttled", "machine busy", "steal")),
        f"machines of the last 1%: {len(last_machines)}"])


def describe_phase(phase: Phase, timelines: dict[str, NodeTimeline],
                   origin: str | None) -> list[Row]:
    times_s = [find_quantile(phase.finish_times_s.values(), each) for each in (0.5, 0.9, 1)]
    text = ", ".join(format_seconds(time_s - phase.begin_s) for time_s in times_s)
    if unfinished_count := sum(map(math.isinf, phase.finish_times_s.values())):
        text += f" ({unfinished_count} of {len(phase.finish_times_s)} unfinished)"
    window = Window(phase.begin_s, times_s[1])
    return [(f"{phase.name}: 50%, 90%, last", text),
            *describe_shares(f"{phase.name}, up to 90%", timelines, window, origin),
            (f"{phase.name}: last tenth / others", describe_last_nodes(phase, timelines, window))]


def classify_wait(status: StatusSample) -> str:
    """Return what a running fetch waits for. The first matching cause counts."""
    if status.fetched_bytes is None:
        return "the manifest"
    if status.source_count == 0:
        return "no source"
    if status.sending_source_count == 0:
        return "sources that send nothing"
    if status.bulk_limit_mbit is not None:
        return "pieces, under its own CPU throttle"
    return "pieces, at its sources' rate"


def describe_fetch_waits(phase: Phase, timelines: dict[str, NodeTimeline]) -> Row:
    window = Window(phase.begin_s, find_quantile(phase.finish_times_s.values(), 0.9))
    counts = Counter(classify_wait(status) if status.time_s < finish_s else "finished"
                     for node, finish_s in phase.finish_times_s.items()
                     for status in timelines[node].list_statuses(window))
    return (f"{phase.name}, up to 90%: a fetch waits for",
            format_shares({name: count / counts.total() for name, count in counts.most_common()}))


def find_streams_open_time_s(timeline: NodeTimeline, count: int, last_start_s: float) -> float:
    return next((status.time_s for status in timeline.statuses
                 if status.time_s >= last_start_s and status.stream_count >= count
                 and status.pending_session_count == 0), math.inf)


def describe_release(scenario: Scenario, report: Json, shares: list[Json],
                     timelines: dict[str, NodeTimeline]) -> list[Row]:
    assert scenario.release
    results = {scenario.node_names[index]: result["finish"] / 1e9
               for share in shares for raw_results in share["raw_results"]
               for index, result in raw_results["fetches"] if result["outcome"] == SUCCESS}
    start_times_s = scenario.release.start_times_s
    phase = Phase("Release", min(start_times_s.values()), {
        node: results.get(node, math.inf) for node in start_times_s if node in timelines})
    window = Window(phase.begin_s, min(find_quantile(phase.finish_times_s.values(), 0.9),
                                       report["metrics"]["release"]["end_s"]))
    duration_s = window.end_s - window.begin_s
    machines = {id(each.machine): each.machine for each in timelines.values()
                if each.node.name in start_times_s}.values()
    totals = [MachineSample(*window.compute_rates(each.samples)) for each in machines]
    busy_cores = sum(each.busy_s for each in totals)
    core_count = sum(each.core_count for each in machines)
    product_cores = sum(each.daemon_cpu_s + each.fetch_cpu_s for each in (
        UsageSample(*window.compute_rates(timelines[node].usage))
        for node in phase.finish_times_s))
    first_piece = Phase("First piece", phase.begin_s, {
        node: next((each.time_s for each in timelines[node].statuses if each.fetched_bytes),
                   finish_s) for node, finish_s in phase.finish_times_s.items()})
    return [
        ("Release: limit of the links", ", ".join(
            f"{each['bound_s']:.1f} s" for each in report["metrics"]["release"]["fetches"])),
        ("Release, up to 90%: CPU time of the readers' machines / their cores",
         f"{busy_cores * duration_s / core_count:.1f} s on {core_count} cores: Vantage "
         f"{product_cores / busy_cores:.0%}, emulator "
         f"{sum(each.emulator_cpu_s for each in totals) / busy_cores:.0%}"),
        describe_phase(first_piece, timelines, scenario.release.origin)[0],
        *describe_phase(phase, timelines, scenario.release.origin),
        describe_fetch_waits(phase, timelines)]


def describe_bulk(report: Json, timelines: dict[str, NodeTimeline]) -> list[Row]:
    indices = [index for index, second in enumerate(report["metrics"]["seconds"])
               if second["fair_mbit"] > 0]
    window = Window(indices[0], indices[-1] + 1)
    duration_s = window.end_s - window.begin_s
    bulk = report["metrics"]["bulk"]
    return [("Bulk: time, limit of the links",
             f"{bulk['goodput_mbit'] * duration_s / 8000:.1f} GB in {duration_s:.1f} s, "
             f"{duration_s * bulk['goodput_ratio']:.1f} s"),
            *describe_shares("Bulk", timelines, window, None)]


def describe_requests(scenario: Scenario, report: Json, requests: Requests) -> list[Row]:
    def format_pair(percentiles: Json, digit_count: int) -> str:
        return ", ".join("failed" if value is None else f"{value:.{digit_count}f}"
                         for value in (percentiles["p50"], percentiles["p99"]))

    rows = [(f"`{label['label']}`: typical, slowest 1%",
             f"{format_pair(label['time_ms'], 0)} ms; {format_pair(label['floor_ratio'], 2)} "
             f"floors; {format_pair(label['excess_ms'], 1)} ms over the floor; "
             f"{label['failed_count']} of {label['time_ms']['count']} failed; without a stall "
             f"{format_pair(label['stall_free_floor_ratio'], 2)} floors")
            for label in report["metrics"]["labels"]]
    return rows + ([("Slowest 1% of requests / all", describe_slowest(scenario, requests))]
                   if requests else [])


def describe_slowest(scenario: Scenario, requests: Requests) -> str:
    ordered = sorted(requests, key=lambda row: math.inf if row[2] is None else row[2] / row[3])
    groups = [ordered[-math.ceil(len(ordered) / 100):], ordered]
    counts = [Counter(row[1] for row in group) for group in groups]
    servers = [index for index, _ in counts[0].most_common(3)]
    return "; ".join([
        "failed " + " / ".join(f"{fmean(row[2] is None for row in each):.1%}" for each in groups),
        "met a stall " + " / ".join(f"{fmean(row[4] for row in each):.0%}" for each in groups),
        "median floor " + " / ".join(f"{median(row[3] for row in each):.0f} ms" for each in groups),
        f"served by {', '.join(scenario.node_names[index] for index in servers)} "
        + " / ".join(f"{sum(count[index] for index in servers) / len(group):.0%}"
                     for count, group in zip(counts, groups))])


def describe_coverage(timelines: Iterable[NodeTimeline]) -> Row:
    """A machine that is short of CPU time misses samples, and so counts too little in a share."""
    gaps_s = [later.time_s - earlier.time_s for each in timelines
              for earlier, later in pairwise(each.statuses)]
    return ("Status samples taken",
            f"{min(STATUS_INTERVAL_S / fmean(gaps_s), 1):.0%}" if gaps_s else "none")


def format_time_breakdown(report: Json, details: Json, shares: list[Json]) -> str:
    """Return a Markdown table. `details` is vantage-loadgen's, and each share has a timeline."""
    scenario = Scenario(*shares[0]["scenario_arguments"])
    timelines = read_timelines(scenario, shares)
    rows = []
    if any(timeline.statuses for timeline in timelines.values()):
        rows += describe_phase(
            Phase("Readiness", min(each.start_time_s for each in timelines.values()),
                  {name: each.ready_time_s for name, each in timelines.items()}), timelines, None)
        plans = {name: details["streams"][each.node.index] for name, each in timelines.items()}
        if plans := {name: plan for name, plan in plans.items() if plan[0] > 0}:
            rows.append(("Opening streams: last scheduled start",
                         format_seconds(max(start_s for _, start_s in plans.values()))))
            rows += describe_phase(Phase("Opening streams", 0, {
                name: find_streams_open_time_s(timelines[name], *plan)
                for name, plan in plans.items()}), timelines, None)
    if scenario.release:
        rows += describe_release(scenario, report, shares, timelines)
    if report["metrics"]["bulk"]["fair_mbit"] > 0:
        rows += describe_bulk(report, timelines)
    rows += describe_requests(scenario, report, details["requests"])
    rows.append(describe_coverage(timelines.values()))
    return "\n".join(["| Where the time went | |", "|---|---|",
                      *(f"| {name} | {text} |" for name, text in rows)])
