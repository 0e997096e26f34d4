"""`./dev bench` end to end: the baselines, events, cleanup, and several machines."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from bench.__main__ import read_shares
from bench.cluster import Cluster, place_nodes
from bench.history import check_histories
from bench.network import EmulatedNetwork
from bench.programs import LOAD_GENERATOR, REPOSITORY, VANTAGE, run_checked
from bench.scenario import Scenario
from bench.systems import BASELINES
from bench.torrent import RELEASE_BASELINES
from cluster import wait_until
from emulation import (make_lookups, make_node, make_path, make_scenario, make_traffic,
                       requires_emulator, write_scenario)
from known_bugs import check_promise, mark_known_bug

BENCH = ["env", f"PYTHONPATH={REPOSITORY / 'tools'}", sys.executable, "-m", "bench"]
# The relayed route has a round trip of 60 ms.
DETOUR = [make_node("home", down_mbit=10, buffer_ms=100), make_node("relay", "office"),
          make_node("spare", "office"), make_node("office", "office"),
          make_path("home", "office", 200), make_path("home", "relay", 30),
          make_path("relay", "office", 30)]


def run_bench(directory, *arguments):
    """Return the first system's report."""
    json_file = directory / "report.json"
    output = subprocess.run([*BENCH, "--json", json_file, *arguments], check=True, text=True,
                            stdout=subprocess.PIPE, timeout=300).stdout
    report = json.loads(json_file.read_text())[0]
    assert output.splitlines()[-1] == report["headline"]
    return report


def list_processes_naming(directory):
    pids = []
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if os.fsencode(directory) in file.read_bytes():
                pids.append(int(file.parent.name))
    return pids


def test_unknown_scenario_lists_the_known_ones():
    result = subprocess.run([*BENCH, "nonesuch"], capture_output=True, text=True)
    assert result.returncode == 1
    assert "'nonesuch'" in result.stderr and "bufferbloat" in result.stderr


def test_placement_spreads_offices_and_keeps_a_bottlenecked_site_together(tmp_path):
    scenario = make_scenario(
        tmp_path, make_node("office", "office", count=3), make_node("home", count=12),
        make_node("slow", count=3), make_node("far"),
        make_path("slow", "far", 50, rate_mbit=5, buffer_ms=100))
    placement = dict(zip(scenario.node_names, place_nodes(scenario, 4)))
    assert len({placement[f"office-{index}"] for index in range(3)}) == 3
    assert len({placement[f"slow-{index}"] for index in range(3)}) == 1
    assert set(placement.values()) == {0, 1, 2, 3}


def test_pulls_among_homes_get_only_the_channels_that_they_use(tmp_path):
    scenario = make_scenario(tmp_path, make_node("home", count=100),
                             ("bulk", {"from": "home-*", "to": "home-*", "fraction": 0.1}))
    assert len(scenario.channels) == 10


def test_placement_keeps_small_sites_together(tmp_path):
    scenario = make_scenario(tmp_path, make_node("office", "office"),
                             make_node("home", count=24, site_count=8))
    placement = place_nodes(scenario, 3)
    assert len({(node.site, placement[node.index]) for node in scenario.nodes.values()}) == 9
    assert sorted(map(placement.count, range(3))) == [1, 12, 12]


def test_silent_machine_costs_only_its_own_values_and_can_rejoin():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    has_missed_rounds = threading.Event()

    def run_machine(host_index):
        cluster = Cluster(["127.0.0.1"] * 3, host_index, port)
        cluster.combine_values(None, len)
        if host_index == 1:
            has_missed_rounds.wait(60)
        results = [cluster.combine_values(f"{name}{host_index}", sorted, timeout_s=2)
                   for name in "ab"]
        has_missed_rounds.set()
        return [*results, cluster.combine_values(f"c{host_index}", sorted, timeout_s=60)]

    with ThreadPoolExecutor(3) as executor:
        assert list(executor.map(run_machine, range(3))) == 3 * [
            [["a0", "a2"], ["b0", "b2"], ["c0", "c1", "c2"]]]


def test_silent_machine_has_not_finished_until_the_run_is_overdue():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    has_missed_rounds = threading.Event()

    def run_machine(host_index):
        cluster = Cluster(["127.0.0.1"] * 2, host_index, port)
        cluster.combine_values(None, len)
        if host_index == 1:
            has_missed_rounds.wait(60)
        results = [cluster.have_all_finished(True, is_overdue, timeout_s=0.2)
                   for is_overdue in (False, True)]
        has_missed_rounds.set()
        return [*results, cluster.have_all_finished(True, False, timeout_s=60)]

    with ThreadPoolExecutor(2) as executor:
        assert list(executor.map(run_machine, range(2))) == 2 * [[False, True, True]]


@requires_emulator
@pytest.mark.parametrize("system", BASELINES)
def test_baseline_carries_the_workload_on_its_route(tmp_path, system):
    file = write_scenario(tmp_path, *DETOUR, make_lookups(rate_per_s=10),
                          make_traffic("bulk", streams=1, direction="pull"), settle_s=5)
    metrics = run_bench(tmp_path, file, "--system", system)["metrics"]
    assert metrics["labels"][0]["failed_count"] == metrics["bulk"]["failed_count"] == 0
    assert 0 < metrics["bulk"]["goodput_mbit"] < 10
    expected_relays = ["relay"] if system in ("haproxy", "kcptun") else []
    assert [relay["name"] for relay in metrics["relays"]] == expected_relays


@requires_emulator
@mark_known_bug("BBR keeps the old round trip of a TCP link for 10 s", is_deterministic=False)
def test_longer_path_of_a_tcp_link_causes_no_refusal(tmp_path):
    file = write_scenario(
        tmp_path, make_node("home", up_mbit=20, down_mbit=20, buffer_ms=200, udp_limit_mbit=0),
        make_node("office", "office"), make_path("home", "office", 20),
        ("event", {"at_s": 6, "action": "set_path", "between": ["home", "office"], "rtt_ms": 240}),
        make_lookups("soon", rate_per_s=100, stop_s=32),
        make_lookups("later", rate_per_s=100, start_s=32), settle_s=6, duration_s=38)
    labels = {label["label"]: label for label in run_bench(tmp_path, file)["metrics"]["labels"]}

    assert labels["later"]["failed_count"] <= labels["later"]["time_ms"]["count"] / 2
    refused_count = labels["soon"]["refused_count"]
    check_promise(refused_count == 0, f"{refused_count=}")


def write_release(directory):
    """Three homes fetch 2 MB, and one is killed meanwhile. The timeout exceeds run_bench()'s."""
    file = write_scenario(
        directory, make_node("home", count=2), make_node("home-slow", site="home", down_mbit=1),
        make_node("office", "office"), make_path("home", "office", 20),
        ("event", {"at_s": 3, "action": "kill", "node": "home-slow"}), settle_s=5, duration_s=1000)
    file.write_text(file.read_text() + '\n[release]\norigin = "office"\nsize_mb = 2\n'
                    'file_count = 20\n[[release.fetch]]\nfrom = "home-*"\nstart_s = 1\n')
    return file


@requires_emulator
@pytest.mark.parametrize("system", ["vantage", *RELEASE_BASELINES])
def test_release_ends_with_the_last_verified_copy(tmp_path, system):
    report = run_bench(tmp_path, write_release(tmp_path), "--system", system)
    release = report["metrics"]["release"]
    [fetch] = release["fetches"]
    assert (fetch["time_s"]["count"], fetch["failed_count"]) == (2, 0)
    assert fetch["bound_ratio"] > 1
    assert release["origin_copy_count"] > 1


@requires_emulator
def test_release_with_a_corrupt_copy_fails(tmp_path):
    wrapper = tmp_path / "vantage"
    wrapper.write_text(f"""#!/bin/sh
case "$1 $4" in
  get*home-1*) {VANTAGE} "$@" &&
    printf corrupt | dd of="$4/directory-0/asset-3.bin" conv=notrunc ;;
  *) exec {VANTAGE} "$@" ;;
esac
""")
    wrapper.chmod(0o755)
    result = subprocess.run([*BENCH, write_release(tmp_path), "--vantage", wrapper], text=True,
                            capture_output=True, timeout=300)
    assert result.returncode == 1
    assert result.stdout.endswith("failed 1 corrupt 1 last_over_bound inf\n")
    log_directory = Path(re.findall("^logs: (.*)$", result.stderr, re.MULTILINE)[0])
    assert any(log.stat().st_size for log in log_directory.glob("vantage/*/vantage.log"))
    shutil.rmtree(log_directory)


@requires_emulator
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_signal_leaves_no_process_behind(tmp_path, signal_number):
    file = write_scenario(tmp_path, *DETOUR, make_lookups(), duration_s=600)
    with subprocess.Popen([*BENCH, file, "--system=ssh", "--keep-logs", tmp_path]) as bench:
        try:
            wait_until(lambda: any("Accepted" in log.read_text()
                                   for log in tmp_path.glob("*/ssh/office/sshd.log")),
                       "ssh logs in")
            # The runner, the emulator, two load generators, ssh and sshd.
            assert len(list_processes_naming(tmp_path)) >= 6
        finally:
            bench.send_signal(signal_number)
    wait_until(lambda: not list_processes_naming(tmp_path), "every process ends")


@contextlib.contextmanager
def start_machines(directory, *arguments):
    """Start a share on each of three machines, and yield the processes and their result files.

    The machines are nodes of an outer emulated network, 4 ms apart, with clocks 1,000 s apart.
    """
    outer_directory = directory / "machines"
    outer_directory.mkdir()
    scenario = make_scenario(outer_directory, make_node("machine", count=3))
    with EmulatedNetwork(scenario, outer_directory) as network, contextlib.ExitStack() as stack:
        hosts_file = outer_directory / "hosts"
        hosts_file.write_text("\n".join(map(network.get_address, network.local_nodes)))
        processes, files = [], []
        for index, node in enumerate(network.local_nodes):
            files.append(directory / f"share-{index}.json.gz")
            processes.append(stack.enter_context(subprocess.Popen(network.wrap_command(node, [
                "unshare", "--time", f"--monotonic={1000 * index}", "--kill-child", *BENCH,
                *arguments, "--hosts", hosts_file, f"--host-index={index}",
                "--output", files[index], "--keep-logs", directory]))))
            stack.callback(processes[index].kill)
        yield processes, files


@requires_emulator
def test_machines_share_a_scenario_and_its_events(tmp_path):
    file = write_scenario(
        tmp_path, *DETOUR, make_lookups("before", stop_s=2),
        make_lookups("during", start_s=4, stop_s=5), make_lookups("after", start_s=8),
        ("event", {"at_s": 3, "action": "kill", "node": "busiest-relay"}),
        ("event", {"at_s": 6.5, "action": "restart", "node": "previous"}), settle_s=3, duration_s=9)
    with start_machines(tmp_path, file, "--system=haproxy") as (processes, files):
        assert [process.wait(timeout=300) for process in processes] == [0, 0, 0]
    report = run_bench(tmp_path, "--merge", *files)

    labels = {label["label"]: label for label in report["metrics"]["labels"]}
    assert labels["before"]["failed_count"] == labels["after"]["failed_count"] == 0
    assert labels["during"]["failed_count"] == labels["during"]["time_ms"]["count"] > 0
    # The handshake with the relay, then the relay's with the office, then the exchange.
    assert labels["before"]["time_ms"]["p50"] >= 118
    offsets_s = [machine["clock_offset_ns"] / 1e9 for machine in report["machines"]]
    assert offsets_s == pytest.approx([2000, 1000, 0], abs=0.01)
    assert sum(machine["tunnel_received_count"] for machine in report["machines"]) > 0

    report_without_home = run_bench(tmp_path, "--merge", *files[1:])
    assert report_without_home["metrics"]["labels"] == []
    assert report_without_home["metrics"]["no_route_count"] > 0


def test_restart_event_does_not_revive_a_node_of_a_lost_machine(tmp_path):
    scenario = make_scenario(
        tmp_path, *DETOUR, make_lookups(start_s=6),
        ("event", {"at_s": 1, "action": "kill", "node": "home"}),
        ("event", {"at_s": 2, "action": "restart", "node": "home"}), duration_s=7)
    request = json.dumps({"nodes": ["relay", "spare", "office"], "results": []})
    metrics = json.loads(run_checked([LOAD_GENERATOR, "report", *scenario.arguments],
                                     request))["metrics"]
    assert metrics["labels"] == [] and metrics["no_route_count"] > 0


@requires_emulator
def test_run_and_its_events_survive_the_loss_of_a_machine(tmp_path):
    file = write_scenario(
        tmp_path, *DETOUR, make_lookups("before", stop_s=1), make_lookups("after", start_s=4),
        ("event", {"at_s": 3, "action": "kill", "node": "relay"}), settle_s=3, duration_s=5)
    spare_host = place_nodes(Scenario(file), 3)[2]
    with start_machines(tmp_path, file, "--system=haproxy") as (processes, files):
        wait_until(lambda: list(tmp_path.glob("*/haproxy/relay/haproxy.log")), "the run starts")
        processes.pop(spare_host).kill()
        assert [process.wait(timeout=300) for process in processes] == [0, 0]
    report = run_bench(tmp_path, "--merge", *filter(Path.exists, files))

    assert report["missing_hosts"] == [spare_host]
    labels = {label["label"]: label for label in report["metrics"]["labels"]}
    assert labels["before"]["failed_count"] == 0
    assert labels["after"]["failed_count"] == labels["after"]["time_ms"]["count"] > 0


@requires_emulator
def test_history_checker_spans_machines_and_catches_planted_faults(tmp_path):
    file = write_scenario(tmp_path, *DETOUR, make_lookups(rate_per_s=1), settle_s=5, duration_s=8)
    with start_machines(tmp_path, file, "--history-clients=1",
                        "--history-bulk=1") as (processes, files):
        assert [process.wait(timeout=300) for process in processes] == [0, 0, 0]
    parts = [share["history"] for share in read_shares(files)["vantage"]]

    def find_safety_violations(parts, is_complete=True):
        # A machine that is short of CPU can violate the other properties.
        counts = check_histories(parts, is_complete)["violation_counts"]
        return counts.keys() & {"integrity", "clean_end", "commit", "at_most_once", "safe_retry"}

    def plant_fault(event_type, rewrite_fields):
        def rewrite_line(line):
            fields = line.split()
            return map(" ".join, rewrite_fields(fields)) if fields[2] == event_type else [line]

        return [part | {"lines": [new for line in part["lines"] for new in rewrite_line(line)]}
                for part in parts]

    assert "completed=0" not in check_histories(parts, is_complete=True)["summary"]
    assert not find_safety_violations(parts)
    assert find_safety_violations(plant_fault("accept", lambda fields: [fields, fields])) == {
        "at_most_once"}
    assert "integrity" in find_safety_violations(
        plant_fault("read", lambda fields: [[*fields[:6], "1", "-"]]))
    # Either side alone is a violation, unless the other side's machine is known to be lost.
    recording_parts = [part for part in parts if part["nodes"]]
    assert len(recording_parts) == 2
    for part in recording_parts:
        assert "integrity" in find_safety_violations([part])
        assert not find_safety_violations([part], is_complete=False)
