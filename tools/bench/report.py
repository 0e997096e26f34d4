"""Merges the machines' results of a run, and formats reports."""

import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Sequence
from operator import itemgetter

from bench.history import check_histories
from bench.programs import LOAD_GENERATOR, BenchError, Json, run_checked
from bench.runner import RESULT_VERSION

MIN_REPORTED_TCP_MEMORY = 0.75


def build_report(system: str, shares: list[Json]) -> Json:
    """Merge what run_scenario() returned on each machine.

    The nodes of a machine without a share count as killed at time zero.
    """
    for share in shares:
        if share["version"] != RESULT_VERSION:
            raise BenchError(f"result version is {share['version']}, expected {RESULT_VERSION}")
        if share["scenario_arguments"] != shares[0]["scenario_arguments"]:
            raise BenchError(f"results are of different runs: {share['scenario_arguments']} and "
                             f"{shares[0]['scenario_arguments']}")
    machines = sorted((share["machine"] for share in shares), key=itemgetter("host_index"))
    host_indices = {machine["host_index"] for machine in machines}
    if len(host_indices) < len(machines):
        raise BenchError("results contain the same host_index twice")
    request = {"nodes": [node for share in shares for node in share["nodes"]],
               "results": [results for share in shares for results in share["raw_results"]],
               "has_details": all("timeline" in share for share in shares)}
    report: Json = json.loads(run_checked(
        [LOAD_GENERATOR, "report", *shares[0]["scenario_arguments"]], json.dumps(request)))
    stream_counts: Counter[str] = Counter()
    for share in shares:
        stream_counts.update(share["stream_counts"])
    cores = sum(daemon["cores"] for machine in machines for daemon in machine["daemons"])
    gigabytes_per_s = report["metrics"]["bulk"]["goodput_mbit"] / 8000
    if histories := [share["history"] for share in shares if "history" in share]:
        report["history"] = check_histories(histories, len(shares) == shares[0]["host_count"])
    return report | {
        "system": system, "stream_counts": dict(stream_counts), "machines": machines,
        "missing_hosts": sorted(set(range(shares[0]["host_count"])) - host_indices),
        "cpu_s_per_gb": cores / gigabytes_per_s if cores and gigabytes_per_s else None}


def has_violation(report: Json) -> bool:
    """Return whether data was wrong or repeated, a daemon exited, or the checker objected."""
    return (any(report["stream_counts"].get(name) for name in ("corrupt", "duplicated"))
            or report["metrics"]["corrupt_count"] > 0
            or bool(report.get("history", {}).get("violation_counts"))
            or any(machine["exited_daemons"] for machine in report["machines"]))


def format_table(rows: Sequence[Sequence[str]]) -> str:
    """Align the first column to the left and the others to the right."""
    widths = [max(map(len, column)) for column in zip(*rows)]
    return "\n".join("  ".join([row[0].ljust(widths[0]), *map(str.rjust, row[1:], widths[1:])])
                     for row in rows)


def decode_number(value: float | None) -> float:
    """The JSON report writes infinity as null."""
    return math.inf if value is None else value


def format_core_usage(machines: list[Json]) -> list[str]:
    """Return what used the cores of the busiest and the median machine, for each set of roles."""
    groups: dict[str, list[Json]] = defaultdict(list)
    for machine in sorted(machines, key=itemgetter("cpu_load")):
        roles = sorted({f"{daemon['role']}s" for daemon in machine["daemons"]})
        groups[" and ".join(roles) or "no daemon"].append(machine)
    lines = []
    for name, group in sorted(groups.items()):
        samples = {"cores": group[0]} if len(machines) == 1 else {
            f"cores of the median machine with {name}": group[len(group) // 2],
            f"cores of the busiest machine with {name}": group[-1]}
        for title, machine in samples.items():
            parts = {"daemons": sum(daemon["cores"] for daemon in machine["daemons"]),
                     "emulator": machine["emulator_cores"],
                     "load generators": machine["load_generator_cores"]}
            busy_cores = machine["cpu_load"] * machine["core_count"]
            parts["other"] = max(0, busy_cores - sum(parts.values()))
            lines.append(f"{title}: {busy_cores:.2f} of {machine['core_count']}; "
                         + ", ".join(f"{part} {cores:.2f}" for part, cores in parts.items())
                         + f"; steal {machine['steal_cores']:.2f}")
    return lines


def format_machines(report: Json) -> str:
    """Return how trustworthy the test bed was, and what the daemons cost."""
    machines = report["machines"]

    def find_max(key: str) -> float:
        return float(max(machine.get(key, 0) for machine in machines))

    def find_median(key: str) -> float:
        return float(statistics.median(machine.get(key, 0) for machine in machines))

    def sum_counts(key: str) -> int:
        return sum(machine.get(key, 0) for machine in machines)

    lines = [
        "streams: " + ", ".join(f"{key} {count}" for key, count in report["stream_counts"].items()),
        f"emulator: timing error p50 {find_max('timing_error_p50_ms'):.2f} ms, "
        f"p99 {find_max('timing_error_p99_ms'):.2f} ms, "
        f"p99.9 {find_max('timing_error_p999_ms'):.2f} ms, "
        f"max {find_max('timing_error_max_ms'):.2f} ms, "
        f"{sum_counts('unintended_drop_count')} unintended drops, "
        f"{find_max('emulator_cores'):.2f} cores; machine CPU load {find_max('cpu_load'):.0%}",
        f"stalls: {find_max('stall_count'):.0f}, {find_max('stall_time_ms'):.0f} ms in all; "
        f"emulator threads: {find_max('thread_count'):.0f}, "
        f"at most {find_max('thread_busy_fraction'):.0%} busy; "
        f"{sum_counts('delivered_count')} packets",
        *format_core_usage(machines)]
    lines += [f"TCP memory of host {machine['host_index']} is {fraction:.0%} of the kernel's "
              "pressure threshold" for machine in machines
              if (fraction := machine["tcp_memory_fraction"] or 0) > MIN_REPORTED_TCP_MEMORY]
    if len(machines) + len(report["missing_hosts"]) > 1:
        lines += [
            f"machines: {len(machines)} (worst shown above), missing {report['missing_hosts']}; "
            f"the median one has CPU load {find_median('cpu_load'):.0%} and timing error p99 "
            f"{find_median('timing_error_p99_ms'):.2f} ms; clock error at most "
            f"{find_max('clock_error_bound_ms'):.2f} ms",
            f"tunnels: delivered {sum_counts('tunnel_received_count')} of "
            f"{sum_counts('tunnel_sent_count')} packets in {sum_counts('tunnel_batch_count')} "
            f"datagrams; lateness p99 {find_median('transit_lateness_p99_ms'):.2f} ms at the "
            f"median machine, {find_max('transit_lateness_p99_ms'):.2f} ms at the worst"]
    for role in ("home", "office"):
        daemons = [daemon for machine in machines for daemon in machine["daemons"]
                   if daemon["role"] == role]
        if daemons:
            cores, rss_mb, waits = ([daemon[key] for daemon in daemons]
                                    for key in ("cores", "rss_mb", "run_queue_wait_fraction"))
            lines.append(f"{role} daemons: {len(daemons)}, cores median "
                         f"{statistics.median(cores):.3f} max {max(cores):.3f}, RSS median "
                         f"{statistics.median(rss_mb):.0f} MB max {max(rss_mb):.0f} MB, "
                         f"run queue wait median {statistics.median(waits):.1%} "
                         f"max {max(waits):.1%}")
    lines += [f"EXITED: {name}; its log ends with:\n{log}"
              for machine in machines for name, log in machine["exited_daemons"].items()]
    return "\n".join(lines)


def format_history(history: Json) -> str:
    return "\n".join([
        f"history: {history['summary']}; by property {history['violation_counts']}; "
        f"{history['lost_stream_count']} streams of lost machines left out",
        *history["first_violations"]])


def format_details(report: Json) -> str:
    sections = [f"== {report['system']}", report["text"].rstrip(), format_machines(report)]
    if "history" in report:
        sections.append(format_history(report["history"]))
    if "time_breakdown" in report:
        sections.append("\n" + report["time_breakdown"])
    return "\n".join(sections) + "\n"


def format_release_comparison(reports: list[Json]) -> str:
    """Return a row per system and [[release.fetch]] table."""
    rows = [["system", "fetch", "last/bound", "median s", "last s", "bound s", "failed",
             "origin copies", "p99/floor"]]
    for report in reports:
        metrics = report["metrics"]
        rows += [[report["system"], fetch["label"], f"{decode_number(fetch['bound_ratio']):.2f}",
                  *(f"{decode_number(fetch['time_s'][key]):.1f}" for key in ("p50", "max")),
                  f"{fetch['bound_s']:.1f}", str(fetch["failed_count"]),
                  f"{metrics['release']['origin_copy_count']:.1f}",
                  f"{decode_number(metrics['headline']):.2f}"]
                 for fetch in metrics["release"]["fetches"]]
    return format_table(rows)


def format_comparison(reports: list[Json]) -> str:
    """Return a row per system. Latencies are those of each system's worst label."""
    if reports[0]["metrics"]["release"]["fetches"]:
        return format_release_comparison(reports)
    rows = [["system", "p99/floor", "goodput ratio", "bulk Mbit/s", "p50 ms", "p99 ms",
             "slowest ms", "failed", "CPU s/GB"]]
    for report in reports:
        metrics = report["metrics"]
        labels = metrics["labels"]
        p50_ms, p99_ms = (max((decode_number(label["time_ms"][key]) for label in labels), default=0)
                          for key in ("p50", "p99"))
        failed_count = (sum(label["failed_count"] for label in labels)
                        + metrics["bulk"]["failed_count"] + metrics["idle_failed_count"])
        rows.append([
            report["system"], f"{decode_number(metrics['headline']):.2f}",
            f"{metrics['bulk']['goodput_ratio']:.2f}", f"{metrics['bulk']['goodput_mbit']:.1f}",
            f"{p50_ms:.0f}", f"{p99_ms:.0f}", f"{decode_number(metrics['slowest_request_ms']):.0f}",
            str(failed_count), f"{report['cpu_s_per_gb']:.1f}" if report["cpu_s_per_gb"] else "-"])
    return format_table(rows)
