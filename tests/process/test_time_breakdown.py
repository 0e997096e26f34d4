"""`./dev bench --time-breakdown`: its arithmetic on made-up timelines, and a real run."""

import json
import math
import os
import subprocess
import sys

import pytest

from bench.network import EmulatedNetwork
from bench.programs import REPOSITORY, BenchError
from bench.time_breakdown import (Machine, NodeTimeline, Phase, Window, describe_coverage,
                                  describe_fetch_waits, describe_phase, describe_slowest)
from bench.timeline import MachineSample, StatusSample, UsageSample
from cluster import wait_until
from emulation import (make_lookups, make_node, make_path, make_scenario, make_traffic,
                       requires_emulator, write_scenario)

FETCHING = StatusSample(
    time_s=0, stream_count=6, pending_session_count=0, link_count=9, cpu_wait_ms=0.1,
    bulk_limit_mbit=None, is_uplink_saturated=False, source_count=6, sending_source_count=6,
    reader_count=0, fetched_bytes=1, relayed_bytes=0)


@pytest.fixture
def scenario(tmp_path):
    return make_scenario(tmp_path, make_node("office", "office"),
                         make_node("home", count=10, up_mbit=8, down_mbit=80))


def make_timeline(node, steal_cores=0.0, statuses=()):
    """For 100 s, the node computes a tenth of the time and sends 4 Mbit/s, on two cores.

    It sends 400 packets a second, each of which queues for 2 ms, and receives 100.
    """
    machine = Machine(2, [MachineSample(time_s, time_s, 0, steal_cores * time_s, 0)
                          for time_s in range(101)])
    usage = [UsageSample(time_s, time_s / 10, time_s / 10, 0, 0, 0, 500_000 * time_s, 0,
                         400 * time_s, 100 * time_s, 0.8 * time_s, 0) for time_s in range(101)]
    return NodeTimeline(node, machine, 0, 0, usage, list(statuses))


def test_rates_are_interpolated_and_end_with_the_samples():
    samples = [(0, 0), (10, 10), (20, 40)]
    assert Window(5, 15).compute_rates(samples) == [1, 2]
    assert Window(10, math.inf).compute_rates(samples) == [1, 3]


def test_phase_has_its_quantiles_its_shares_and_the_cause_of_its_tail(scenario):
    finish_times_s = {f"home-{index}": 11.0 + index for index in range(9)} | {"home-9": math.inf}
    timelines = {name: make_timeline(scenario.nodes[name], steal_cores=math.isinf(time_s))
                 for name, time_s in finish_times_s.items()}
    rows = dict(describe_phase(Phase("Release", 10, finish_times_s), timelines, None))
    assert rows["Release: 50%, 90%, last"] == "5.0 s, 9.0 s, never (1 of 10 unfinished)"
    assert rows["Release, up to 90%: homes"] == (
        "event loop computing 10.0%, sending 50.0%, machine busy 50.0%, steal 5.0%; "
        "per packet 200 us of CPU, and queues of 2.0 ms up, 0.0 ms down")
    assert "steal 50.0% / 0.0%" in rows["Release: last tenth / others"]


def test_each_sample_of_a_fetch_counts_for_one_cause(scenario):
    changes = [{"fetched_bytes": None}, {"fetched_bytes": None, "bulk_limit_mbit": 2},
               {"source_count": 0}, {"sending_source_count": 0}, {"bulk_limit_mbit": 2}]
    statuses = [FETCHING._replace(time_s=index, **change) for index, change in enumerate(changes)]
    timelines = {"home-0": make_timeline(scenario.nodes["home-0"], statuses=statuses),
                 "home-1": make_timeline(scenario.nodes["home-1"], statuses=[
                     FETCHING._replace(time_s=time_s) for time_s in (0, 1, 2, 3, 4, 50)])}
    _, text = describe_fetch_waits(Phase("Release", 0, {"home-0": 4.5, "home-1": 0.5}), timelines)
    assert text == (
        "finished 40.0%, the manifest 20.0%, no source 10.0%, sources that send nothing 10.0%, "
        "pieces, under its own CPU throttle 10.0%, pieces, at its sources' rate 10.0%")


def test_failed_request_is_among_the_slowest(scenario):
    requests = [[1, 0, 500, 100, False]] * 99 + [[1, 2, None, 20, True]]
    assert describe_slowest(scenario, requests) == (
        "failed 100.0% / 1.0%; met a stall 100% / 1%; median floor 20 ms / 100 ms; "
        "served by home-1 100% / 1%")


def test_missed_samples_are_reported(scenario):
    statuses = [FETCHING._replace(time_s=time_s) for time_s in (0, 2, 8)]
    assert describe_coverage([make_timeline(scenario.nodes["office"], statuses=statuses)]) == (
        "Status samples taken", "50%")


@requires_emulator
def test_run_reports_every_phase(tmp_path):
    file = write_scenario(
        tmp_path, make_node("home", down_mbit=8, buffer_ms=100), make_node("office", "office"),
        make_path("home", "office", 20), make_lookups(rate_per_s=5),
        make_traffic("bulk", streams=1, direction="pull"), settle_s=3, duration_s=120)
    file.write_text(file.read_text() + '\n[release]\norigin = "office"\nsize_mb = 2\n'
                    '[[release.fetch]]\nfrom = "home"\nstart_s = 1\n')
    subprocess.run([sys.executable, "-m", "bench", file, "--time-breakdown", "--json",
                    tmp_path / "report.json"], check=True, timeout=300,
                   env=os.environ | {"PYTHONPATH": str(REPOSITORY / "tools")})
    [report] = json.loads((tmp_path / "report.json").read_text())
    rows = dict(line.strip("| ").split(" | ") for line in report["time_breakdown"].splitlines()[2:])
    for phase in ("Readiness", "Opening streams", "Release"):
        assert "never" not in rows[f"{phase}: 50%, 90%, last"]
    last_s = report["metrics"]["release"]["fetches"][0]["time_s"]["max"]
    assert rows["Release: 50%, 90%, last"].endswith(f"{last_s:.1f} s")
    assert "receiving" in rows["Release, up to 90%: homes"]
    assert "per packet" in rows["Release, up to 90%: homes"]
    assert "event loop computing" in rows["Release, up to 90%: origin"]
    assert "served by office 100% / 100%" in rows["Slowest 1% of requests / all"]


@requires_emulator
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_office_gets_cores_of_its_own(tmp_path):
    *other_cores, last_core = sorted(os.sched_getaffinity(0))
    print_cores = [sys.executable, "-c", "import os; print(sorted(os.sched_getaffinity(0)))"]
    scenario = make_scenario(tmp_path, make_node("office", "office"), make_node("home"))
    with EmulatedNetwork(scenario, tmp_path) as network:
        with pytest.raises(BenchError, match="office_cores=0"):
            network.reserve_office_cores(0)
        network.reserve_office_cores(1)
        for node, expected_cores in (("office", [last_core]), ("home", other_cores)):
            network.add_daemon(node, "cores", print_cores)
            [daemon] = network.daemons[node]
            daemon.start()
            wait_until(daemon.has_exited, "the program exits")
            assert json.loads(daemon.log_file.read_text()) == expected_cores
        assert json.loads(network.run_command("office", print_cores)) == other_cores
        assert os.sched_getaffinity(network.emulator.process.pid) == set(other_cores)
