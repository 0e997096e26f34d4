"""Cases of the recovery campaign that still miss promise P5."""

import pytest
from known_bugs import check_promise, mark_known_bug

from bench.programs import BINARY_DIRECTORY
from simulator import check_recovery
from simulator.sweep import decode_number


def check_seed(seed):
    misses = check_recovery.check_case(str(BINARY_DIRECTORY / "vantage-sim"),
                                       check_recovery.generate_case(seed))
    check_promise(not misses, f"seed={seed}: {misses}")


@mark_known_bug("uploads beside many pushes exceed 1.5 times their floor", is_deterministic=False)
@pytest.mark.parametrize("seed", [79, 100])
def test_uploads_recover_from_a_deep_drop_of_a_relay_rate(seed):
    check_seed(seed)


@mark_known_bug("many pulls recover slowly from a deep drop in rate", is_deterministic=False)
@pytest.mark.parametrize("seed", [69, 104])
def test_many_transfers_recover_from_a_deep_drop_within_three_seconds(seed):
    check_seed(seed)


@mark_known_bug("requests can be refused over 3 s after a dip on a long path",
                is_deterministic=False)
@pytest.mark.parametrize("seed", [173, 217])
def test_refusals_end_within_three_seconds_of_a_dip(seed):
    check_seed(seed)


@mark_known_bug("pushes with under 40 kbit/s each fill a link's queue", is_deterministic=False)
def test_uploads_pass_more_pushes_than_their_link_can_carry():
    check_seed(652)


DIP_UNDER_OPEN_CONNECTIONS = """
name = "dip_under_open_connections"
settle_s = 6
warmup_s = 16
duration_s = 36
node = [
  {name = "home", site = "home", role = "home", up_mbit = 5, down_mbit = 5, buffer_ms = 20},
  {name = "office", site = "far", role = "office", up_mbit = 200, down_mbit = 200, buffer_ms = 20},
  {name = "relay", site = "near", role = "office", up_mbit = 200, down_mbit = 200, buffer_ms = 250},
]
path = [
  {between = ["far", "near"], rtt_ms = 10},
  {between = ["home", "near"], rtt_ms = 20, loss_percent = 3},
]
event = [
  {at_s = 8, action = "set_rate", node = "home", up_mbit = 1.25, down_mbit = 1.25},
  {at_s = 13, action = "set_rate", node = "home", up_mbit = 5, down_mbit = 5},
]
[[interactive]]
label = "after"
from = "home"
to = "office"
rate_per_s = 9.375
connection = "persistent"
pool_size = 40
request_bytes = 200
response_bytes = 20000
"""


@mark_known_bug("relayed replies on open connections stay slow after a dip", is_deterministic=False)
def test_open_connections_recover_from_a_dip_behind_a_relay():
    for seed in range(1, 11):
        metrics = check_recovery.run_scenario(str(BINARY_DIRECTORY / "vantage-sim"),
                                              f"seed = {seed}{DIP_UNDER_OPEN_CONNECTIONS}")
        ratio = decode_number(check_recovery.get_measured_requests(metrics)["floor_ratio"]["p50"])
        check_promise(ratio <= 2.5, f"seed={seed}, median_floor_ratio={ratio}")
