"""The program that runs one real office against simulated homes."""

import re

from bench.programs import VANTAGE, run_checked
from emulation import make_lookups, make_node, make_path, make_scenario, requires_emulator


@requires_emulator
def test_office_serves_every_simulated_home(tmp_path):
    scenario = make_scenario(tmp_path, make_node("home", count=4), make_node("office", "office"),
                             make_path("home", "office", 100), make_lookups(**{"from": "home-*"}),
                             settle_s=4)

    output = run_checked([VANTAGE.with_name("vantage-office-load"), *scenario.arguments,
                          "--threads=2"])

    assert "failed 0 corrupt 0" in output
    assert re.search(r"office: [\d.]+ cores, [1-9]\d* MB resident, [1-9]\d* datagrams/s in", output)
