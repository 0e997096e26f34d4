"""Names from `ca issue`, which the offices can also give to the holder of a token."""

import time

from cluster import Node, wait_until
from members import add_joined_node, invite


def test_earlier_holder_of_a_name_is_not_renewed_after_a_restart(cluster):
    # The office's lifetime limits that of the earlier certificate, whose renewal is therefore due.
    office = cluster.add_node("london", "office", ["--lifetime", "30d"])
    office.start()
    earlier = add_joined_node(cluster, invite(office), "farm")
    time.sleep(1)  # `issued_at` has a resolution of 1 s.
    later = Node(cluster, "later", [office.address])
    cluster.nodes.append(later)
    later.run("ca", "issue", "--dir", cluster.ca_directory, "--name", "farm",
              "--out", later.state_directory)
    later.start()
    for node in (later, office):
        node.stop()
    # An office saves at most 128 records.
    (office.state_directory / "records.state").unlink()
    office.start()
    earlier.start(waits_until_ready=False)
    wait_until(lambda: "renewed farm" in office.read_log()
               or "belongs to another machine" in earlier.read_log(), "the office answers")
    assert "renewed farm" not in office.read_log()
