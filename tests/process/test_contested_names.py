"""A name is given once, in a partition and at an office with a wrong clock."""

import json
import random
from pathlib import Path

from cluster import VANTAGE, wait_until
from emulation import requires_emulator
from members import add_joined_node, invite, join, open_stream, wait_until_voting
from servers import echo

from bench.network import EmulatedNetwork
from fault_injection.commands.checker import check_history
from fault_injection.commands.membership_workload import MembershipWorkload
from fault_injection.commands.studio import Studio
from fault_injection.membership_log.campaign import write_scenario
from fault_injection.node_faults import NodeFaults


@requires_emulator
def test_partition_of_two_signing_offices_gives_a_name_to_neither_side(tmp_path):
    offices = ["london", "paris"]
    generator = random.Random(1)
    with EmulatedNetwork(write_scenario(tmp_path / "topology.toml", offices, generator),
                         tmp_path) as network:
        studio = Studio(network, VANTAGE, signing_offices=offices)
        workload = MembershipWorkload(studio)
        studio.mesh.start()
        tokens = [wait_until(lambda: workload.create_token(office, use_count=500), "it is created")
                  for office in offices]
        faults = NodeFaults(network, studio.mesh, generator)
        # Homes would relay between the offices.
        for home in studio.homes:
            faults.apply_fault(home, "kill")
        repair_partition = faults.partition_sites("london", ["paris"])
        for host, token in zip(studio.member_hosts, tokens):
            assert workload.join_mesh(host, token, "contested") is None
        repair_partition()
        wait_until(lambda: workload.join_mesh(studio.member_hosts[0], tokens[0],
                                              workload.make_name()), "joins resume")
        # Either of the interrupted joins may have been committed since.
        members = [workload.join_mesh(host, token, "contested")
                   for host, token in zip(studio.member_hosts, tokens)]
        assert members[1] is None and "is taken" in studio.history.operations[-1].message
    assert check_history(studio.history.operations) == []


def test_office_whose_clock_is_years_ahead_gives_away_no_name(cluster, office, start_server):
    paris, tokyo = (cluster.add_node(name, "office", ["--intermediate"])
                    for name in ("paris", "tokyo"))
    paris.add_service("desk", start_server(echo), ["node:home-17"])
    cluster.start()
    wait_until_voting(office, paris, tokyo)
    owner = add_joined_node(cluster, invite(paris), "home-17")
    owner.start()
    # At london, the owner's certificate will have expired, and this token will not.
    token = invite(office, "--name", "home-17", "--expires", "3650d", "--address",
                   office.config["listen"])
    office.stop()
    # The `faketime` program would not pass signals on to the daemon.
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    office.start(["env", f"LD_PRELOAD={library}", "FAKETIME=+730d",
                  "FAKETIME_DONT_FAKE_MONOTONIC=1"])
    wait_until_voting(office)
    assert "clock" in office.run("ca", "invite", "--name", "home-17", expected_code=1).stderr
    error = join(cluster, token, "home-17", expected_code=1, directory_name="other")[1]
    assert "the clock of office london differs" in error
    invitations = json.loads(paris.run("ca", "invitations", "--json").stdout)["invitations"]
    assert [entry["use_count"] for entry in invitations if entry["name"] == "home-17"] == [0]
    assert open_stream(owner, "desk.paris").stdout == "ping"
