"""The emulator against its scenario and against the kernel's token bucket filter.

A busy machine only ever adds delay, so the tests compare minima, medians and counts.
"""

import contextlib
import itertools
import operator
import os
import signal
import socket
import statistics
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.cluster import Cluster
from bench.network import EmulatedNetwork
from bench.programs import BenchError
from emulation import make_node, make_path, make_scenario, requires_emulator

pytestmark = requires_emulator

IP_PACKET_BYTES = 1250
PAYLOAD_BYTES = IP_PACKET_BYTES - 28
SO_SNDBUFFORCE, SO_RCVBUFFORCE, SO_TIMESTAMPNS = 32, 33, 35


class Flow:
    """Numbered UDP datagrams between two nodes, with kernel arrival times."""

    def __init__(self, network, source="a", destination="b", destination_network=None):
        self.network = network
        self.sender = network.create_socket(source, socket.SOCK_DGRAM)
        self.sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 25)
        self.receiver = (destination_network or network).create_socket(
            destination, socket.SOCK_DGRAM)
        self.receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 25)
        self.receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.receiver.bind(("", 0))
        self.address = (network.get_address(destination), self.receiver.getsockname()[1])
        self.receiver.settimeout(1.5)

    def send_datagrams(self, count, interval_s=0):
        """Return the send times."""
        times = []
        for index in range(count):
            times.append(time.time())
            self.sender.sendto(make_payload(index), self.address)
            if interval_s:
                time.sleep(interval_s)
        return times

    def receive_datagram(self):
        """Return the arrival time and the payload."""
        payload, control, _, _ = self.receiver.recvmsg(2000, 100)
        seconds, nanoseconds = struct.unpack("qq", control[0][2])
        return seconds + nanoseconds / 1e9, payload

    def receive_datagrams(self):
        """Return (arrival time, payload) pairs, up to the first silence."""
        arrivals = []
        with contextlib.suppress(TimeoutError):
            while True:
                arrivals.append(self.receive_datagram())
        return arrivals

    def count_deliveries(self, count):
        self.send_datagrams(count)
        return len(self.receive_datagrams())


def make_payload(index):
    return index.to_bytes(4).ljust(PAYLOAD_BYTES, b"\0")


def estimate_rate_mbit(arrivals):
    span = len(arrivals) // 2
    intervals = [later[0] - earlier[0] for earlier, later in zip(arrivals, arrivals[span:])]
    return span * IP_PACKET_BYTES * 8 / statistics.median(intervals) / 1e6


@pytest.fixture
def open_flow(tmp_path):
    with contextlib.ExitStack() as stack:
        def open_network(a=(), b=(), rtt_ms=10, thread_count=2, **path):
            scenario = make_scenario(tmp_path, make_node("a", **dict(a)), make_node("b", **dict(b)),
                                     make_path("a", "b", rtt_ms, **path))
            flow = Flow(stack.enter_context(
                EmulatedNetwork(scenario, tmp_path, None, None, [f"--threads={thread_count}"])))
            stack.enter_context(flow.sender)
            stack.enter_context(flow.receiver)
            return flow

        yield open_network


@pytest.mark.parametrize("thread_count", [1, 2])
def test_one_way_delay_is_half_the_rtt_plus_access_delays(open_flow, thread_count):
    flow = open_flow(a={"access_delay_ms": 3}, b={"access_delay_ms": 7}, rtt_ms=80,
                     thread_count=thread_count)
    send_times = flow.send_datagrams(100, interval_s=0.01)
    arrivals = flow.receive_datagrams()
    assert [payload for _, payload in arrivals] == [make_payload(index) for index in range(100)]
    assert 0.050 <= min(arrival[0] - sent for arrival, sent in zip(arrivals, send_times)) < 0.052
    status = flow.network.call_emulator("get_status")
    assert (status["thread_count"], status["delivered_count"]) == (thread_count, 100)
    assert status["unintended_drop_count"] == 0
    assert 0 < status["timing_error_p50_ms"] <= status["timing_error_max_ms"]
    assert flow.network.get_sent_bytes() == {"a": 100 * IP_PACKET_BYTES, "b": 0}


def test_delay_counts_from_transmission_when_the_emulator_reads_late(open_flow):
    flow = open_flow(rtt_ms=4000)
    flow.receiver.settimeout(30)
    flow.network.emulator.process.send_signal(signal.SIGSTOP)
    send_times = flow.send_datagrams(1)
    time.sleep(1.5)
    resume_time = time.time()
    flow.network.emulator.process.send_signal(signal.SIGCONT)
    assert send_times[0] + 2 <= flow.receive_datagram()[0] < resume_time + 2


def test_stall_is_recorded_with_its_time_and_its_nodes(tmp_path):
    scenario = make_scenario(tmp_path, make_node("a"), make_node("b"), duration_s=600)
    with EmulatedNetwork(scenario, tmp_path) as network:
        network.call_emulator("set_origin", origin_ns=time.monotonic_ns() - 100 * 10**9)
        network.emulator.process.send_signal(signal.SIGSTOP)
        os.waitpid(network.emulator.process.pid, os.WUNTRACED)
        time.sleep(0.5)
        network.emulator.process.send_signal(signal.SIGCONT)
        (machine,) = network.call_emulator("get_results")["results"]["machines"]
    assert machine["nodes"] == [0, 1]
    assert machine["stalls"][0]["begin"] > 99e9
    assert max(stall["end"] - stall["begin"] for stall in machine["stalls"]) > 0.49e9


def test_nodes_of_a_site_share_its_bottleneck_on_any_number_of_threads(tmp_path):
    scenario = make_scenario(tmp_path, make_node("a", count=2), make_node("b"),
                             make_node("c", count=4),
                             make_path("a", "b", 10, rate_mbit=5, buffer_ms=5000))
    with EmulatedNetwork(scenario, tmp_path, emulator_options=["--threads=6"]) as network:
        flows = [Flow(network, source) for source in ("a-0", "a-1")]
        for flow in flows:
            flow.send_datagrams(200)
        times = []
        for flow in flows:
            with flow.sender, flow.receiver:
                flow.receiver.settimeout(30)
                times += [flow.receive_datagram() for _ in range(200)]
        assert estimate_rate_mbit(sorted(times)) < 5.5
        with pytest.raises(BenchError, match="site c spans 4 threads"):
            network.inject_event("set_path", between=["b", "c"], rate_mbit=5)


@pytest.mark.parametrize("bottleneck", [
    {"a": {"up_mbit": 5, "buffer_ms": 5000}},
    {"b": {"down_mbit": 5, "buffer_ms": 5000}},
    {"rate_mbit": 5, "buffer_ms": 5000}], ids=["uplink", "downlink", "core"])
def test_each_bottleneck_limits_ip_bytes(open_flow, bottleneck):
    flow = open_flow(**bottleneck)
    flow.send_datagrams(600)
    arrivals = flow.receive_datagrams()
    assert len(arrivals) == 600
    assert estimate_rate_mbit(arrivals) == pytest.approx(5, rel=0.02)


def test_loss_rate_matches_the_scenario(open_flow):
    # The tolerance is five standard deviations.
    assert open_flow(loss_percent=10).count_deliveries(5000) == pytest.approx(4500, abs=106)


def test_corruption_flips_one_bit_that_the_application_sees(open_flow):
    flow = open_flow(corrupt_percent=100)
    flow.send_datagrams(50)
    assert [(int.from_bytes(payload) ^ int.from_bytes(make_payload(index))).bit_count()
            for index, (_, payload) in enumerate(flow.receive_datagrams())] == [1] * 50


def send_through_both_filters(open_flow, datagram_count, kernel_burst_bytes, **access):
    """Returns the datagrams that pass the emulator, and those that pass the kernel's TBF."""
    emulated = open_flow(a={"up_mbit": 0.5, "buffer_ms": 2000, **access})
    kernel = open_flow()
    # The datagrams fill the filter exactly, so an IPv6 multicast report would displace one.
    kernel.network.run_command("a", ["sysctl", "--ignore", "net.ipv6.conf.wan0.disable_ipv6=1"])
    command = f"tc qdisc add dev wan0 root tbf rate 500kbit burst {kernel_burst_bytes} limit 125000"
    kernel.network.run_command("a", command.split())
    emulated.send_datagrams(datagram_count)
    kernel.send_datagrams(datagram_count)
    return emulated.receive_datagrams(), kernel.receive_datagrams()


def test_rate_and_buffer_agree_with_the_kernel_token_bucket_filter(open_flow):
    actual, expected = send_through_both_filters(open_flow, 150, kernel_burst_bytes=1500)
    assert 100 <= len(expected) < 150
    assert len(actual) == pytest.approx(len(expected), rel=0.1)
    assert estimate_rate_mbit(actual) == pytest.approx(estimate_rate_mbit(expected), rel=0.03)


def test_token_bucket_depth_agrees_with_the_kernel_token_bucket_filter(open_flow):
    actual, expected = send_through_both_filters(open_flow, 300, kernel_burst_bytes=100000,
                                                 burst_kb=100)
    # The bucket passes 80 packets at once, and the buffer holds 100 more.
    assert 180 <= len(expected) < 300
    assert len(actual) == pytest.approx(len(expected), rel=0.1)
    assert estimate_rate_mbit(actual[80:]) == pytest.approx(estimate_rate_mbit(expected[80:]),
                                                            rel=0.03)
    assert actual[-1][0] - actual[0][0] == pytest.approx(expected[-1][0] - expected[0][0], rel=0.1)


def test_isolate_drops_everything_until_heal(open_flow):
    flow = open_flow()
    flow.network.inject_event("isolate", node="b")
    assert flow.count_deliveries(10) == 0
    flow.network.inject_event("heal", node="b")
    assert flow.count_deliveries(10) == 10


def test_failed_write_to_a_device_counts_as_an_unintended_drop(open_flow):
    flow = open_flow()
    flow.network.run_command("b", ["ip", "link", "set", "wan0", "down"])
    assert flow.count_deliveries(10) == 0
    assert flow.network.call_emulator("get_status")["unintended_drop_count"] == 10


def test_set_rate_and_set_path_take_effect(open_flow):
    flow = open_flow()
    flow.network.inject_event("set_rate", node="b", down_mbit=4)
    flow.network.inject_event("set_path", between=["a", "b"], rtt_ms=400)
    send_times = flow.send_datagrams(500)
    arrivals = flow.receive_datagrams()
    assert arrivals[0][0] - send_times[0] >= 0.2
    assert estimate_rate_mbit(arrivals) == pytest.approx(4, rel=0.02)


def test_bad_commands_are_refused_and_forwarding_continues(open_flow):
    flow = open_flow()
    with pytest.raises(BenchError, match="nobody"):
        flow.network.inject_event("isolate", node="nobody")
    with pytest.raises(BenchError, match="command=explode"):
        flow.network.call_emulator("explode")
    assert flow.count_deliveries(10) == 10


def test_nat_translates_outbound_and_drops_unsolicited_datagrams(open_flow):
    assert open_flow(b={"nat": "port-restricted"}).count_deliveries(5) == 0
    flow = open_flow(a={"nat": "port-restricted"})
    flow.sender.bind(("", 7400))
    flow.send_datagrams(1)
    _, public_address = flow.receiver.recvfrom(2000)
    assert public_address[1] != 7400
    flow.receiver.sendto(b"reply", public_address)
    flow.sender.settimeout(30)
    assert flow.sender.recv(100) == b"reply"


def test_every_thread_of_a_machine_uses_its_tunnel(tmp_path):
    scenario = make_scenario(tmp_path, make_node("home", count=4), make_path("home", "home", 100))
    with socket.create_server(("", 0)) as probe:
        port = probe.getsockname()[1]
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(2) as executor:
        def start_machine(index):
            cluster = Cluster(["127.0.1.1", "127.0.1.2"], index, port)
            network = stack.enter_context(
                EmulatedNetwork(scenario, tmp_path, cluster, None, ["--threads=2"]))
            network.call_emulator("wait_until_synchronized")
            assert network.call_emulator("get_status")["thread_count"] == 2
            return network

        first, second = executor.map(start_machine, range(2))
        for source, destination in itertools.product(first.local_nodes, second.local_nodes):
            flow = Flow(first, source, destination, second)
            with flow.sender, flow.receiver:
                flow.receiver.settimeout(30)
                send_times = flow.send_datagrams(10)
                times, payloads = zip(*(flow.receive_datagram() for _ in send_times))
            assert payloads == tuple(map(make_payload, range(10)))
            assert times[0] - send_times[0] > 0.04


def test_forwarding_machines_change_neither_content_nor_order_nor_delay(tmp_path):
    scenario = make_scenario(tmp_path, make_node("office", "office"), make_node("home", count=16),
                             make_path("office", "home", 2000))
    hosts = [f"127.0.1.{index + 1}" for index in range(len(scenario.nodes))]
    with socket.create_server(("", 0)) as probe:
        port = probe.getsockname()[1]
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(2 * len(hosts)) as executor:
        def start_machine(index):
            network = stack.enter_context(
                EmulatedNetwork(scenario, tmp_path, Cluster(hosts, index, port), None,
                                ["--tick-us=1000"]))
            network.call_emulator("wait_until_synchronized")
            return network

        def check_flow(source, destination):
            flow = Flow(source, source.local_nodes[0], destination.local_nodes[0], destination)
            with flow.sender, flow.receiver:
                flow.receiver.settimeout(30)
                send_times = flow.send_datagrams(100, interval_s=0.01)
                times, payloads = zip(*(flow.receive_datagram() for _ in send_times))
            assert payloads == tuple(map(make_payload, range(100)))
            assert min(map(operator.sub, times, send_times)) == pytest.approx(1, abs=0.01)

        office, *homes = executor.map(start_machine, range(len(hosts)))
        offices = [office] * len(homes)
        list(executor.map(check_flow, offices + homes, homes + offices))
        office_count, *home_counts = (network.call_emulator("get_status")["tunnel_forwarded_count"]
                                      for network in [office, *homes])
    assert office_count == 0 < sum(home_counts)
