"""Streams and transfers of a Windows home that reaches its office only through relays."""

import contextlib
import json
import re
import signal
import subprocess
import time

import pytest
from cluster import TIMEOUT, VANTAGE, wait_until
from fault_injection.campaign import check_history, have_streams_ended
from firewall import apply_firewall, format_ports
from shares import list_files, read_texts, write_build
from wine import PROGRAM


@pytest.fixture
def kill_relay(host, cluster, office, home):
    """Blocks the direct route. Returns a function that kills the relay in use and replaces it."""
    def find_relay():
        result = home.run("ping", "london", "--json", expected_code=None)
        names = json.loads(result.stdout)["route"]["relays"] if result.returncode == 0 else []
        return next((node for node in cluster.nodes if node.name in names and node.process), None)

    def kill():
        relay = wait_until(find_relay, "the route has a relay")
        relay.stop(signal.SIGKILL)
        wait_until(find_relay, "the route has the other relay")
        relay.start()

    port, relay_ports = office.address[1], format_ports(cluster.nodes[1:])
    with apply_firewall(host, f"udp dport {port} udp sport != {relay_ports} drop",
                        f"udp sport {port} udp dport != {relay_ports} drop",
                        f"tcp dport {port} drop"):
        wait_until(find_relay, "the route has a relay")
        yield kill


@contextlib.contextmanager
def start_scripted_load(index, history_directory, *options):
    with subprocess.Popen([VANTAGE.with_name("vantage-scripted-load"), f"--node={index}",
                           f"--history={history_directory}/{index}.history", "--bulk-streams=2",
                           "--requests-per-second=20", "--max-bulk-size=3000000",
                           *map(str, options)]) as process:
        try:
            wait_until((history_directory / f"{index}.history").exists, "the load has started")
            yield process
            assert process.poll() is None
        finally:
            process.kill()


def test_history_of_streams_is_correct(office, home, kill_relay, tmp_path):
    """Each of the two nodes opens streams to the other. The ports are those of 127.0.0.1."""
    nodes, options = [home, office], []
    for index, node in enumerate(nodes):
        service_port, forward_port, peer = 8000 + index, 8002 + index, nodes[1 - index].name
        node.add_service("scripted-tcp", ("127.0.0.1", service_port))
        node.config.setdefault("forward", []).append(
            {"listen": f"127.0.0.1:{forward_port}", "to": f"scripted-tcp.{peer}"})
        node.reload()
        options.append(["--listen-port", service_port, "--destination", 1 - index, peer,
                        forward_port])

    with start_scripted_load(0, tmp_path, *options[0]) as first, \
            start_scripted_load(1, tmp_path, *options[1]) as second:
        for process in (first, second):
            process.send_signal(signal.SIGUSR1)
        for _ in range(2):
            time.sleep(3)
            kill_relay()
        time.sleep(3)
        for process in (first, second):
            process.send_signal(signal.SIGUSR2)
        wait_until(lambda: have_streams_ended(tmp_path), "all streams have ended")

    result = check_history(tmp_path, safety_only=True)
    assert result.returncode == 0, result.stdout
    print(result.stdout)
    counts = {name: int(count) for name, count in re.findall(r"(\w+)=(\d+)", result.stdout)}
    assert counts["completed"] > 100


def test_get_put_and_mirror_complete(home, kill_relay, source, local_directory):
    download, upload = write_build(source / "download"), write_build(local_directory / "upload")
    copies = {local_directory / "copy": download, local_directory / "mirror": download,
              source / "copy": upload}
    remote = f"london:builds/{source.name}"
    home.config["mirror"] = [{"from": f"{remote}/download", "max_rate_mbit": 10,
                              "path": home.wine.format_path(local_directory / "mirror")}]
    home.reload()

    with contextlib.ExitStack() as stack:
        processes = []
        for arguments in (["get", f"{remote}/download", "copy"],
                          ["put", "upload", f"{remote}/copy"]):
            processes.append(stack.enter_context(home.wine.start(
                PROGRAM, *arguments, "--quiet", "--max-rate-mbit", 10, cwd=local_directory)))
            stack.callback(processes[-1].kill)
        wait_until(lambda: all(len(list_files(copy)) > 3 for copy in copies), "files are staged")
        assert [read_texts(copy) for copy in copies] == [{}] * 3
        kill_relay()
        assert [process.wait(2 * TIMEOUT) for process in processes] == [0, 0]

    wait_until(lambda: home.get_status()["mirrors"][0]["state"] == "current", "the mirror ends")
    for copy, original in copies.items():
        assert read_texts(copy) == read_texts(original)
