"""The command line of vantage-sim, and the scripts that run it."""

import csv
import json
import subprocess
import sys
from pathlib import Path

import pytest

from bench.programs import BINARY_DIRECTORY

ROOT = Path(__file__).resolve().parents[2]
SIMULATOR = BINARY_DIRECTORY / "vantage-sim"
SCENARIO = ROOT / "bench/scenarios/bufferbloat.toml"


def run_program(*command: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command, capture_output=True, text=True, timeout=300)


def run_short_scenario(*options: str) -> str:
    process = run_program(SIMULATOR, SCENARIO, "--duration=10", *options)
    assert process.returncode == 0, process.stderr
    return process.stdout


def test_text_json_and_timeline_describe_the_same_run() -> None:
    metrics = json.loads(run_short_scenario("--json"))
    lines = run_short_scenario("--budget", "--slowest=3").splitlines()
    rows = list(csv.DictReader(run_short_scenario("--timeline=csv").splitlines()))

    assert lines[-1].startswith(f"headline {metrics['headline']:.3f} ")
    goodput_mbit = metrics["bulk"]["goodput_mbit"]
    assert sum(float(row["goodput"]) for row in rows[80:]) / 20 == pytest.approx(goodput_mbit, 1e-3)
    budget = next(line for line in lines if line.startswith("home.down")).split()
    assert float(budget[1]) * float(budget[2]) / 100 == pytest.approx(goodput_mbit, 0.05)


@pytest.mark.parametrize("generator", ["basic", "wide"])
def test_printed_random_scenario_reproduces_the_run(generator: str, tmp_path: Path) -> None:
    source = ["--random=8", f"--generator={generator}"]
    file = tmp_path / "random.toml"
    file.write_text(run_program(SIMULATOR, *source, "--print-scenario").stdout)

    from_file = run_program(SIMULATOR, file, "--duration=10").stdout

    assert "headline" in from_file
    assert from_file == run_program(SIMULATOR, *source, "--duration=10").stdout


@pytest.mark.parametrize(
    ("option", "expected"),
    [
        ("--set=colour=red", "colour"),
        ("--set=controller", "expected NAME=VALUE"),
        ("--nodes=mars", "no node 'mars'"),
        ("--duration=1", "must exceed warmup_s=8"),
    ],
)
def test_bad_option_is_a_usage_error(option: str, expected: str) -> None:
    process = run_program(SIMULATOR, SCENARIO, option)

    assert process.returncode == 2
    assert expected in process.stderr


def test_sweep_lists_a_run_without_result_first_and_fails(tmp_path: Path) -> None:
    sweep = ROOT / "tools/simulator/sweep.py"
    missing_file = tmp_path / "missing.toml"

    process = run_program(sweep, SCENARIO, missing_file, "--duration=10", f"--program={SIMULATOR}")

    assert process.returncode == 1
    assert [line.split()[0] for line in process.stdout.splitlines()[1:3]] == [
        "missing",
        "bufferbloat",
    ]


def check_generated(*options: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "simulator.check_generated", f"--program={SIMULATOR}"]
    return run_program("env", f"PYTHONPATH={ROOT / 'tools'}", *command, *options)


@pytest.mark.parametrize(
    ("tuning", "expected_miss_count"),
    [([], 0), (["--set=link_control=false", "--set=controller=bbr"], 1)],
)
def test_latency_promise_check_catches_a_controller_that_fills_the_buffer(
    tuning: list[str], expected_miss_count: int
) -> None:
    process = check_generated("2", *tuning)

    assert process.returncode == expected_miss_count
    assert f"{expected_miss_count} of 1 scenarios miss" in process.stdout
    assert ("  P4 with" in process.stdout) == bool(expected_miss_count)


def test_wide_check_catches_planted_misses_in_saved_results(tmp_path: Path) -> None:
    saved = check_generated("2", "--generator=wide", f"--save={tmp_path / 'machine'}")
    assert check_generated("2", "--generator=wide", f"--load={tmp_path}").stdout == saved.stdout
    file = tmp_path / "machine/wide-2-tested.json"
    metrics = json.loads(file.read_text())
    metrics["headline"] = 1000
    metrics["bulk"] |= {"goodput_ratio": 0.001, "lowest_share": 0.24}
    file.write_text(json.dumps(metrics))

    process = check_generated("2-3", "--generator=wide", f"--load={tmp_path}")

    assert process.returncode == 1
    for condition in ["goodput ratio", "lowest share", "worse than ledbat_delay_only", "no result"]:
        assert f"  {condition}: 1" in process.stdout


def test_degradation_sweep_catches_a_baseline_that_fills_the_buffers(tmp_path: Path) -> None:
    baseline = tmp_path / "baseline"
    baseline.write_text(
        f'#!/bin/sh\nexec {SIMULATOR} --set=link_control=false --set=controller=bbr "$@"\n')
    baseline.chmod(0o755)

    process = run_program("env", f"PYTHONPATH={ROOT / 'tools'}", sys.executable, "-m",
                          "simulator.sweep_degradation", "4", f"--program={SIMULATOR}",
                          f"--baseline={baseline}")

    assert process.returncode == 0, process.stderr
    assert "before      p99    0 higher,    1 lower" in process.stdout
