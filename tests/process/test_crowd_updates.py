"""An update beside many other readers chooses between the origin's deltas and peers."""

import contextlib
import json
import random
import shutil
import subprocess

import pytest
from cluster import VANTAGE, wait_until
from shares import add_share, describe_tree, overwrite_bytes, write_random_file

FILE_SIZE = 8_000_000


@pytest.mark.parametrize("edit_size", [10, 20_000], ids=["edited", "rewritten"])
def test_update_in_a_crowd_keeps_deltas_only_if_they_save_much(cluster, office, home, tmp_path,
                                                               edit_size):
    source = add_share(office, tmp_path / "share") / "game"
    write_random_file(source / "level", FILE_SIZE)
    copy = shutil.copytree(source, tmp_path / "copy")
    for offset in range(0, FILE_SIZE, 20_000):
        overwrite_bytes(source / "level", offset, random.randbytes(edit_size))
    crowd = [cluster.add_node(f"reader-{index}", "home", ["--group", "artists"])
             for index in range(7)]
    cluster.start()
    with contextlib.ExitStack() as stack:
        for node in crowd:
            stack.callback(stack.enter_context(subprocess.Popen(
                [VANTAGE, "get", "--quiet", "--max-rate-mbit", "0.2", "london:builds/game",
                 tmp_path / f"{node.name}-copy", "--config", node.config_path])).kill)
        wait_until(lambda: all(node.get_status()["peer_distribution"]["version_count"]
                               for node in crowd), "seven readers are in the swarm")
        summary = json.loads(home.run("get", "--json", "london:builds/game", copy).stdout)
    assert describe_tree(copy) == describe_tree(source)
    if edit_size == 10:
        assert summary["transferred_bytes"] < FILE_SIZE / 4
    else:
        wait_until(lambda: any(f"member={home.name} " in line and "result=peers" in line
                               for line in office.read_log().splitlines()),
                   "the origin logs that the update has moved to peers")
