"""State that earlier releases stored, and state files that cannot be read."""

import itertools
import json
import shutil
import signal

import pytest
from cluster import REPOSITORY, Node, format_address, run_vantage, wait_until
from members import (copy_disk, invite, is_ready_after_startup, join, replace_token_address, revoke,
                     wait_until_voting)
from policies import apply_policy
from servers import echo, exchange

FIXTURE_DIRECTORY = REPOSITORY / "tests/fixtures/membership-0.1.0"


def load_fixture(cluster, directory, names, keeps_times=True):
    """With `keeps_times`, the files of 0.2.0 are a restored backup rather than an upgrade's."""
    shutil.copytree(directory, cluster.directory, dirs_exist_ok=True,
                    copy_function=shutil.copy2 if keeps_times else shutil.copy)
    for name in names:
        cluster.nodes.append(Node(cluster, name, [node.address for node in cluster.nodes[:1]]))
    return cluster.nodes


@pytest.fixture
def upgraded_nodes(cluster):
    """The nodes london, home-17 and contractor, with the CA and the disks that 0.1.0 wrote."""
    return load_fixture(cluster, FIXTURE_DIRECTORY, ["london", "home-17", "contractor"])


def test_identities_records_and_revocations_of_0_1_0_stay_valid(upgraded_nodes, start_server):
    office, home, contractor = upgraded_nodes
    office.add_service("echo", start_server(echo), allow=["group:artists"])
    home_forward, revoked_forward = (node.add_forward("echo.london") for node in (home, contractor))
    office.start()
    members = json.loads(office.run("members", "--json").stdout)["members"]
    assert [member["name"] for member in members] == [
        "farm", "home-17", "intern", "laptop", "london"]
    home.start()
    contractor.start(waits_until_ready=False)
    assert exchange(home_forward) == (b"ping", "eof")
    assert exchange(revoked_forward) == (b"", "reset")
    assert office.get_status()["health"] == home.get_status()["health"] == "ok"


def test_tokens_of_0_1_0_keep_their_uses(cluster, upgraded_nodes):
    office = upgraded_nodes[0]
    unused, spent, shared = (
        replace_token_address((FIXTURE_DIRECTORY / f"{name}.token").read_text(), office.address)
        for name in ("unused", "spent", "shared"))
    office.start()
    join(cluster, unused, "first")
    office.stop()
    office.start()
    assert "used up" in join(cluster, unused, "second", expected_code=1)[1]
    assert "used up" in join(cluster, spent, "second", expected_code=1)[1]
    assert "is taken" in join(cluster, shared, "intern", expected_code=1)[1]
    join(cluster, shared, "second")


def test_invitations_of_0_1_0_that_overwrite_the_upgraded_ones_are_a_copy(upgraded_nodes):
    office = upgraded_nodes[0]
    office.start()
    office.stop()
    shutil.copy(FIXTURE_DIRECTORY / "london-state/invitations.state", office.state_directory)
    office.start()
    assert not json.loads(office.run("ca", "invitations", "--json").stdout)["complete"]


def test_ca_of_0_1_0_keeps_its_names_and_revocations(cluster, upgraded_nodes, start_server):
    office = upgraded_nodes[0]
    result = run_vantage("ca", "issue", "--dir", cluster.ca_directory, "--name", "farm", "--out",
                         cluster.directory / "farm-state", expected_code=2)
    assert "already has a certificate" in result.stderr
    shutil.rmtree(cluster.nodes.pop().state_directory)
    contractor = cluster.add_node("contractor")
    office.add_service("echo", start_server(echo))
    forward = contractor.add_forward("echo.london")
    cluster.start()
    assert exchange(forward) == (b"ping", "eof")


@pytest.mark.parametrize("damage", [
    lambda content: b"\x7f" + content[1:], lambda content: content[:-1], lambda content: b""],
    ids=["unknown_version", "truncated", "empty"])
def test_unreadable_files_are_reported_and_kept(upgraded_nodes, damage):
    office = upgraded_nodes[0]
    paths = [office.state_directory / f"{name}.state"
             for name in ("invitations", "records", "relay_quota", "revocations")]
    contents = {path: damage(path.read_bytes()) for path in paths}
    for path, content in contents.items():
        path.write_bytes(content)
    office.start(waits_until_ready=False)
    assert "invitations.state is unreadable" in office.run("ca", "invite", expected_code=1).stderr
    assert "is unreadable" in office.get_status()["health"]
    report = office.run("doctor", expected_code=1).stdout
    assert office.stop() == 0
    for path, content in contents.items():
        assert f"{path.name} is unreadable" in report
        assert f"{path.name} is unreadable" in office.read_log()
        assert path.read_bytes() == content


def test_repaired_invitation_file_honours_its_tokens(cluster, office):
    office.start()
    token = invite(office)
    office.stop()
    path = office.state_directory / "invitations.state"
    content = path.read_bytes()
    path.write_bytes(b"\x7f" + content[1:])
    office.start()
    office.run("ca", "invite", expected_code=1)
    assert "cannot read its invitations" in join(cluster, token, "first", expected_code=1)[1]
    office.stop()
    path.write_bytes(content[:1] + path.read_bytes()[1:])
    office.start()
    join(cluster, token, "first")


@pytest.mark.parametrize("seed_kinds", [[], ["self"], ["unreachable"], ["self", "unreachable"]],
                         ids=str)
def test_only_office_starts_and_restarts_with_any_seeds(cluster, office, seed_kinds):
    addresses = {"self": office.address, "unreachable": cluster.allocate_address()}
    office.config["seeds"] = [format_address(addresses[kind]) for kind in seed_kinds]
    for _ in range(2):
        office.start()
        assert office.get_status()["health"] == "ok"
        office.stop(signal.SIGKILL)


@pytest.mark.parametrize("is_restored", [False, True])
def test_offices_of_0_2_0_keep_their_tokens_names_and_revocations(cluster, is_restored):
    directory = REPOSITORY / "tests/fixtures/membership-0.2.0"
    london, paris, tokyo, contractor = load_fixture(
        cluster, directory, ["london", "paris", "tokyo", "contractor"], keeps_times=is_restored)
    for node in cluster.nodes:
        node.start(waits_until_ready=False)
    if is_restored:
        for node in (london, paris):
            node.run("force-ready")
    wait_until_voting(london, paris, tokyo)
    cancelled, spent, shared = (
        replace_token_address((directory / f"{name}.token").read_text(), london.address)
        for name in ("cancelled", "spent", "shared"))
    assert "cancelled" in join(cluster, cancelled, "first", expected_code=1)[1]
    assert "used up" in join(cluster, spent, "first", expected_code=1)[1]
    assert "is taken" in join(cluster, shared, "intern", expected_code=1)[1]
    join(cluster, shared, "first")
    assert "used up" in join(cluster, shared, "second", expected_code=1)[1]
    wait_until(lambda: "has been revoked" in contractor.get_status()["health"], "it is refused")


def load_mesh(cluster, release):
    """Returns its three offices, whose files are not copies, and the tokens by their names."""
    directory = REPOSITORY / f"tests/fixtures/membership-{release}"
    offices = load_fixture(cluster, directory, ["london", "paris", "tokyo"], keeps_times=False)[:]
    for office in offices:
        office.config["seeds"] = [format_address(other.address) for other in offices]
        for name in ("revocations", "invitations"):
            # The last 8 bytes hold birth times. They are zero on a file system without any.
            path = office.state_directory / f"{name}.state"
            path.write_bytes(path.read_bytes()[:-8] + bytes(8))
    return offices, {path.stem: path.read_text() for path in directory.glob("*.token")}


@pytest.mark.parametrize("order", itertools.permutations(range(3)), ids=str)
def test_offices_of_0_2_1_keep_their_tokens_names_and_revocations(cluster, order):
    offices, tokens = load_mesh(cluster, "0.2.1")
    for index in order:
        offices[index].start(waits_until_ready=False)
    wait_until_voting(*offices)
    # tokyo missed the second use of the shared token.
    tokens = {name: replace_token_address(token, offices[2].address)
              for name, token in tokens.items()}
    for token, name, refusal in [("cancelled", "first", "cancelled"), ("spent", "first", "used up"),
                                 ("revoked", "first", "revocation"), ("shared", "farm", "is taken"),
                                 ("shared", "rome", "is taken"), ("shared", "trainee", "is taken"),
                                 ("shared", "former", "was revoked")][order[0]::3]:
        assert refusal in join(cluster, tokens[token], name, 1, directory_name="other")[1]
    join(cluster, tokens["shared"], "first")
    assert "used up" in join(cluster, tokens["shared"], "second", expected_code=1)[1]


def test_members_of_0_2_1_keep_their_access(cluster, start_server):
    offices, _ = load_mesh(cluster, "0.2.1")
    rome, home, contractor = (Node(cluster, name, [offices[0].address])
                              for name in ("rome", "home-17", "contractor"))
    cluster.nodes += [rome, home, contractor]
    rome.add_service("echo", start_server(echo), allow=["group:artists"])
    forward = home.add_forward("echo.rome")
    for node in reversed(cluster.nodes):
        node.start(waits_until_ready=False)
    wait_until_voting(rome, *offices)
    wait_until(lambda: exchange(forward) == (b"ping", "eof"), "the new office serves the home")
    wait_until(lambda: "has been revoked" in contractor.get_status()["health"], "it is refused")
    assert [member["name"] for member in json.loads(rome.run("members", "--json").stdout)[
        "members"]] == ["farm", "home-17", "intern", "laptop", "london", "paris", "rome", "tokyo",
                        "trainee"]


@pytest.mark.parametrize("is_log_alone", [False, True])
def test_offices_of_0_3_0_keep_their_tokens_groups_and_policy(cluster, is_log_alone):
    offices, tokens = load_mesh(cluster, "0.3.0")
    home, contractor = (Node(cluster, name, [offices[2].address])
                        for name in ("home-17", "contractor"))
    cluster.nodes += [home, contractor]
    if is_log_alone:
        for office in offices:
            (office.state_directory / "policy.state").unlink()
    for node in reversed(cluster.nodes):
        node.start(waits_until_ready=False)
    wait_until_voting(*offices)
    for office in offices:
        assert json.loads(office.run("group", "list", "--json").stdout)["groups"] == [
            {"name": "leads", "members": ["home-17"]}]
    wait_until(lambda: home.get_status()["max_stream_count"] == 77, "the policy applies")
    assert home.run("policy", "show").stdout == (cluster.directory / "policy.toml").read_text()
    wait_until(lambda: "has been revoked" in contractor.get_status()["health"], "it is refused")
    for token, name, refusal in [("cancelled", "first", "cancelled"), ("spent", "first", "used up"),
                                 ("shared", "intern", "is taken"), ("shared", "first", ""),
                                 ("shared", "second", "used up")]:
        assert refusal in join(cluster, replace_token_address(tokens[token], offices[2].address),
                               name, 1 if refusal else 0)[1]
    offices[2].run("group", "remove", "leads", "home-17")
    assert apply_policy(offices[2])["version"] > 2


def test_support_bundle_omits_the_token_in_a_policy_of_0_3_0(cluster, tmp_path):
    offices, tokens = load_mesh(cluster, "0.3.0")
    offices[0].start(waits_until_ready=False)
    offices[0].run("support-bundle", "--out", tmp_path / "bundle.json")
    bundle = (tmp_path / "bundle.json").read_text()
    assert "max_streams = 77" in bundle and tokens["shared"].strip() not in bundle


def test_office_of_0_2_0_that_never_ran_is_not_awaited(cluster):
    london, tokyo = load_fixture(cluster, REPOSITORY / "tests/fixtures/unstarted-office-0.2.0",
                                 ["london", "tokyo"], keeps_times=False)
    cluster.start()
    invitation = json.loads(invite(london, "--json"))
    london.run("ca", "cancel", invitation["id"])


@pytest.mark.parametrize("name", ["revocations", "invitations"])
def test_only_office_detects_one_restored_file_of_0_2_0(cluster, name):
    [office] = load_fixture(cluster, REPOSITORY / "tests/fixtures/only-office-0.2.0", ["london"],
                            keeps_times=False)
    path = office.state_directory / f"{name}.state"
    backup = path.read_bytes()
    office.start()
    office.stop()
    path.write_bytes(backup)
    office.start(waits_until_ready=False)
    assert is_ready_after_startup(office) == (name == "invitations")
    assert not json.loads(office.run("ca", "invitations", "--json").stdout)["complete"]


def test_first_office_of_a_new_ca_starts_in_a_used_state_directory(cluster, office, tmp_path):
    office.start()
    office.stop()
    for path in office.state_directory.glob("*.state"):
        path.unlink()
    run_vantage("ca", "init", "--dir", tmp_path / "new")
    run_vantage("ca", "issue", "--dir", tmp_path / "new", "--name", "london", "--role", "office",
                "--out", tmp_path / "issued")
    shutil.copytree(tmp_path / "issued", office.state_directory, dirs_exist_ok=True)
    office.start()
    wait_until_voting(office)


def test_office_that_is_issued_again_into_one_directory_gets_the_later_revocations(cluster, office,
                                                                                   home, tmp_path):
    for name in ("london", home.name):
        revoke(office, name, "--out", tmp_path / name, "--revoke-homes")
    (office.state_directory / "identity.key").unlink()
    cluster.add_node("london", "office")
    office.start()
    home.start(waits_until_ready=False)
    wait_until(lambda: "has been revoked" in home.get_status()["health"], "it is refused")


def test_refused_issue_keeps_the_state_in_its_output_directory(cluster, office):
    (office.state_directory / "identity.key").unlink()
    disk = copy_disk(office)
    office.run("ca", "issue", "--dir", cluster.ca_directory, "--name", "london", "--role", "office",
               "--out", office.state_directory, expected_code=2)
    assert copy_disk(office) == disk


def test_office_that_is_issued_again_keeps_the_state_of_one_that_has_run(cluster, office, tmp_path):
    office.start()
    join(cluster, invite(office), "member")
    office.stop()
    revoke(office, "london", "--out", tmp_path / "london", "--revoke-homes")
    (office.state_directory / "identity.key").unlink()
    disk = copy_disk(office)
    cluster.add_node("london", "office")
    assert disk.items() <= copy_disk(office).items()


def test_office_of_0_1_0_that_never_ran_waits_for_its_seeds(cluster, upgraded_nodes):
    office = upgraded_nodes[0]
    for path in office.state_directory.glob("*.state"):
        path.unlink()
    office.config["seeds"] = [format_address(cluster.allocate_address())]
    office.start(waits_until_ready=False)
    assert not is_ready_after_startup(office)


def test_office_of_0_1_0_with_128_saved_records_does_not_trust_its_count_of_homes(upgraded_nodes):
    office = upgraded_nodes[0]
    path = office.state_directory / "records.state"
    content = path.read_bytes()
    # The count of records follows three header bytes. From 128 on it takes two bytes.
    repeat_count = 128 // content[3] + 1
    path.write_bytes(
        content[:3] + bytes([repeat_count * content[3], 1]) + content[4:] * repeat_count)
    office.start()
    assert "unknown number" in revoke(office, "london", expected_code=1).stderr
