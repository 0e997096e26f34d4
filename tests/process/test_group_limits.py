"""The limits on the groups of a member, and on the changes that a mesh stores."""

import asyncio
import json
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

import vantage
from cluster import Cluster, Node, run_vantage, wait_until
from members import revoke, wait_until_voting

MAX_GROUP_COUNT = 64
MAX_CHANGE_COUNT = 16_384
# A client may have 256 pending calls.
CONCURRENT_CALL_COUNT = 256


def add_groups(office: Node, additions: Iterable[tuple[str, str]]) -> None:
    """Requests each pair of a member and a group, without a process for each. Ignores errors."""
    async def call_office() -> None:
        semaphore = asyncio.Semaphore(CONCURRENT_CALL_COUNT)
        async with await vantage.AsyncClient.open(office.socket_path) as client:
            async def add_group(member: str, group: str) -> None:
                async with semaphore:
                    await client.call("change_group",
                                      {"member": member, "group": group, "add": True})

            await asyncio.gather(*(add_group(*pair) for pair in additions), return_exceptions=True)

    asyncio.run(call_office())


def list_additions(office: Node) -> set[tuple[str, str]]:
    report = json.loads(office.run("group", "list", "--json").stdout)
    return {(member, group["name"]) for group in report["groups"] for member in group["members"]}


def count_changes(office: Node) -> int:
    with vantage.Client(office.socket_path) as client:
        return int(client.call("inspect_name", {"name": office.name})["group_change_count"])


def test_concurrent_additions_at_two_offices_stop_at_the_limit(cluster: Cluster,
                                                               office: Node) -> None:
    paris = cluster.add_node("paris", "office", ["--intermediate"])
    cluster.add_node("home-17")
    cluster.start()
    wait_until_voting(office, paris)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda node: add_groups(node, (("home-17", f"{node.name}-{index}")
                                                     for index in range(50))), [office, paris]))
    assert len(list_additions(office)) == MAX_GROUP_COUNT
    error = paris.run("group", "add", "other", "home-17", expected_code=2).stderr
    assert "too many groups" in error


def test_removal_of_an_office_names_the_additions_that_exceed_the_limit(cluster: Cluster) -> None:
    members = [f"home-{index}" for index in range(MAX_CHANGE_COUNT // MAX_GROUP_COUNT // 2 + 1)]
    for member in members:
        run_vantage("ca", "issue", "--dir", cluster.ca_directory, "--name", member, "--out",
                    cluster.directory / member, "--config", cluster.directory / "absent.toml")
    london = cluster.add_node("london", "office")
    london.start()
    additions = {(member, f"group-{index}") for member in members
                 for index in range(MAX_GROUP_COUNT)}
    while missing_additions := additions - list_additions(london):
        add_groups(london, missing_additions)
        assert missing_additions & list_additions(london)
    paris = cluster.add_node("paris", "office", ["--intermediate"])
    paris.start()
    wait_until_voting(london, paris)
    paris.run("ca", "retire", "--dir", cluster.ca_directory, "london", expected_code=None)
    wait_until(lambda: count_changes(paris) == MAX_CHANGE_COUNT, "the adoptions fill the log")

    excess_count = 2 * len(additions) - MAX_CHANGE_COUNT
    loss = f"this ends {excess_count} group addition(s) of london"
    assert loss in revoke(paris, "london", expected_code=1).stderr
    assert loss in revoke(paris, "london", "--keep-changes").stderr
    wait_until(lambda: len(list_additions(paris)) == len(additions) - excess_count,
               "the other additions are adopted")
    error = paris.run("group", "add", "other", "paris", expected_code=1).stderr
    assert "too many changes of groups" in error
