"""Names from `ca issue`, which the offices can also give to the holder of a token."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Node, run_vantage, wait_until
from members import add_joined_node, invite, join, revoke, wait_until_voting


def issue_name(node, name, *options, expected_code=0):
    """Runs `ca issue` beside the daemon of `node`."""
    return node.run("ca", "issue", "--dir", node.cluster.ca_directory, "--name", name, "--out",
                    node.cluster.directory / f"issued-{name}", *options,
                    expected_code=expected_code)


def publish_name(node, name, expected_code=0):
    return node.run("ca", "publish", node.cluster.ca_directory / "issued" / name,
                    expected_code=expected_code)


def test_token_takes_no_name_that_was_issued_or_published_on_a_member(cluster, office, home):
    cluster.start()
    assert issue_name(office, "first").stderr == ""
    assert issue_name(home, "second").stderr == ""
    assert issue_name(home, "paris", "--role", "office").stderr == ""
    cluster.add_node("offline")
    assert "Stored by: london" in publish_name(home, "offline").stdout
    office.stop(signal.SIGKILL)
    office.start()
    token = invite(office)
    for name in ("first", "second", "paris", "offline"):
        assert "is taken" in join(cluster, token, name, expected_code=1, directory_name="other")[1]
    join(cluster, token, "free")


def test_name_of_a_joined_home_is_issued_only_after_its_revocation(cluster, office, tmp_path):
    office.start()
    join(cluster, invite(office), "farm")
    assert "another machine holds" in issue_name(office, "farm", expected_code=2).stderr
    assert not (tmp_path / "issued-farm").exists()
    revoke(office, "farm", "--out", tmp_path / "farm.revocation")
    assert issue_name(office, "farm").stderr == ""
    assert "another machine holds" in publish_name(office, "farm", expected_code=2).stderr
    office.run("ca", "publish", tmp_path / "farm.revocation")
    publish_name(office, "farm")


def test_concurrent_issue_and_join_do_not_both_get_a_name(cluster, office):
    paris = cluster.add_node("paris", "office")
    cluster.start()
    wait_until_voting(office, paris)
    token = invite(office, "--uses", "20")
    with ThreadPoolExecutor() as executor:
        for index in range(20):
            name = f"home-{index}"
            joined = executor.submit(join, cluster, token, name, expected_code=None)
            time.sleep(index * 0.005)
            is_issued = issue_name(paris, name, expected_code=None).returncode == 0
            assert not is_issued or "is taken" in joined.result()[1]


def test_issue_reports_an_office_that_lacks_the_name(cluster, office):
    paris = cluster.add_node("paris", "office")
    cluster.start()
    paris.stop(signal.SIGKILL)
    assert "have not committed the name" in issue_name(office, "first").stderr
    assert "is not reserved" in issue_name(paris, "second").stderr
    publish_name(office, "second", expected_code=1)
    paris.start()
    publish_name(paris, "second")


def test_issue_that_finds_a_holder_late_leaves_no_identity(cluster, office, home, tmp_path):
    cluster.start()
    join(cluster, invite(office), "farm")
    path = tmp_path / "issued-farm/identity.key"
    office.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        result = executor.submit(issue_name, home, "farm", expected_code=2)
        wait_until(path.exists, "the first check has timed out")
        office.send_signal(signal.SIGCONT)
        assert result.result().stdout == ""
    assert not path.exists()


def test_empty_option_value_is_not_taken_for_an_absent_option(office):
    office.start()
    for result in (issue_name(office, "farm", "--lifetime", "", expected_code=2),
                   revoke(office, "farm", "--out", "", expected_code=2),
                   office.run("ca", "invite", "--name", "", expected_code=2)):
        assert "is empty" in result.stderr


def test_majority_reserves_a_name(cluster, office):
    paris, rome = (cluster.add_node(name, "office") for name in ("paris", "rome"))
    cluster.start()
    wait_until_voting(office, paris, rome)
    office.stop(signal.SIGKILL)
    assert issue_name(paris, "farm").stderr == ""
    office.start()
    assert "is taken" in join(cluster, invite(office), "farm", expected_code=1)[1]


def test_daemon_of_another_ca_neither_refuses_nor_reserves_a_name(cluster, office, tmp_path):
    office.start()
    cluster.ca_directory = tmp_path / "other-ca"
    run_vantage("ca", "init", "--dir", cluster.ca_directory)
    for name in ("london", "farm"):
        assert "not issued by this mesh's CA" in issue_name(office, name).stderr
    join(cluster, invite(office), "farm")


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
