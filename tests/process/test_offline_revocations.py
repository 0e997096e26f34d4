"""New offices, whose CA cannot know whether a revocation from `--out` was published."""

import shutil
import signal
import time

import pytest
from cluster import wait_until
from members import (add_joined_node, invite, is_ready_after_startup, open_stream, revoke,
                     wait_until_voting)
from servers import echo

# Seconds between two comparisons of an office's revocations.
MAX_STATUS_INTERVAL = 6


def sign_revocation(node, name):
    path = node.cluster.directory / f"{name}.revocation"
    revoke(node, name, "--out", path, "--revoke-homes")
    return path


@pytest.fixture
def replace_office(cluster, office, start_server):
    """Destroys london's disk, and starts a new office that offers "echo"."""
    def replace(name, seeds):
        office.stop(signal.SIGKILL)
        shutil.rmtree(office.state_directory)
        sign_revocation(office, "london")
        replacement = cluster.add_node(name, "office", seeds=seeds)
        replacement.config["listen"] = office.config["listen"]
        replacement.add_service("echo", start_server(echo))
        replacement.start(waits_until_ready=False)
        return replacement
    return replace


@pytest.mark.parametrize("has_seed", [True, False])
def test_reissued_office_does_not_catch_up_from_a_revoked_office(cluster, office, replace_office,
                                                                 has_seed):
    rome = cluster.add_node("rome", "office", ["--intermediate"])
    cluster.start()
    wait_until_voting(office, rome)
    token = invite(rome, "--uses", "3")
    homes = [add_joined_node(cluster, token, f"home-{index}") for index in range(3)]
    rome.stop(signal.SIGKILL)
    path = sign_revocation(office, "rome")
    office.run("ca", "publish", path, "--revoke-homes")

    london = replace_office("london", [rome.address] if has_seed else [])
    rome.start(waits_until_ready=False)
    rome.run("force-ready")
    for home in homes:
        home.config["seeds"].append(rome.config["listen"])
        home.start()
    for node in (rome, homes[0]):
        assert open_stream(node).stdout == ""
    assert not is_ready_after_startup(london)
    assert "revocations of rome" in london.get_status()["health"]

    london.run("ca", "publish", path, "--revoke-homes", expected_code=None)
    london.run("force-ready")
    for node in (rome, homes[0]):
        assert open_stream(node).stdout == ""
    invite(london)


@pytest.mark.parametrize("name", ["london", "paris"])
def test_replacement_of_the_only_office_keeps_a_home_revoked(cluster, office, home, replace_office,
                                                             name):
    office.start()
    office.run("ca", "publish", sign_revocation(office, home.name))
    replacement = replace_office(name, [])
    replacement.run("ca", "publish", cluster.directory / "london.revocation", "--revoke-homes",
                    expected_code=None)
    replacement.wait_until_ready()
    replacement.stop()
    replacement.start()
    home.start(waits_until_ready=False)
    wait_until(lambda: "has been revoked" in home.get_status()["health"], "the home is refused")


@pytest.mark.parametrize("saves_revocations", [True, False])
def test_new_office_does_not_spread_an_unpublished_revocation_of_a_home(cluster, office, home,
                                                                        saves_revocations):
    office.start()
    sign_revocation(office, home.name)
    paris = cluster.add_node("paris", "office")
    if not saves_revocations:
        (paris.state_directory / "revocations.state").write_bytes(b"")
    cluster.start()
    wait_until_voting(paris)
    assert home.name in paris.run("members").stdout

    paris.stop()
    office.stop()
    paris.start(waits_until_ready=False)
    paris.run("force-ready")
    office.start()
    assert home.name in paris.run("members").stdout


def test_office_that_never_ran_does_not_hide_a_revocation(cluster, office, replace_office):
    rome = cluster.add_node("rome", "office")
    cluster.start()
    paris = cluster.add_node("paris", "office", seeds=[rome.address])
    rome.stop(signal.SIGKILL)
    for revoked in ("rome", "contractor"):
        office.run("ca", "publish", sign_revocation(office, revoked), "--revoke-homes")
    london = replace_office("london", [paris.address])
    rome.start(waits_until_ready=False)
    rome.run("force-ready")
    paris.start()
    assert not is_ready_after_startup(london)
    wait_until(lambda: london.get_status()["network"]["linked_office_count"] == 2, "it has links")
    time.sleep(MAX_STATUS_INTERVAL)
    assert open_stream(rome).stdout == ""
    assert "revocations of rome" in london.get_status()["health"]

    london.run("ca", "publish", cluster.directory / "rome.revocation", "--revoke-homes",
               expected_code=None)
    london.wait_until_ready()
    london.stop()
    for name in (b"rome", b"contractor"):
        assert name in (london.state_directory / "revocations.state").read_bytes()


def test_reissued_office_opens_no_stream_to_a_revoked_office(cluster, office, replace_office,
                                                             start_server):
    rome = cluster.add_node("rome", "office")
    rome.add_service("assets", start_server(echo))
    cluster.start()
    rome.stop(signal.SIGKILL)
    office.run("ca", "publish", sign_revocation(office, "rome"), "--revoke-homes")
    london = replace_office("london", [rome.address])
    rome.start(waits_until_ready=False)
    rome.run("force-ready")
    wait_until(lambda: london.get_status()["network"]["linked_office_count"], "it has a link")
    for address in ("assets.rome", "assets.any"):
        assert "unreachable" in open_stream(london, address).stderr
    london.run("force-ready")
    for address in ("assets.rome", "assets.any"):
        assert open_stream(london, address).stdout == "ping"


def test_force_ready_does_not_publish_the_revocation_of_an_office(cluster, office):
    office.start()
    sign_revocation(office, "london")
    paris = cluster.add_node("paris", "office")
    paris.start(waits_until_ready=False)
    paris.run("force-ready")
    assert "london" in paris.run("members").stdout


@pytest.mark.parametrize("is_forced", [True, False], ids=["force_ready", "unresolved_office"])
def test_further_office_applies_an_offline_revocation_only_without_a_witness(cluster, office, home,
                                                                             is_forced):
    office.start()
    sign_revocation(office, home.name)
    if is_forced:
        office.stop()
    else:
        cluster.add_node("rome", "office").start()
        sign_revocation(office, "rome")
    paris = cluster.add_node("paris", "office")
    paris.start(waits_until_ready=not is_forced)
    if is_forced:
        paris.run("force-ready")
    paris.stop()
    assert (b"home-17" in (paris.state_directory / "revocations.state").read_bytes()) == is_forced


def test_new_office_does_not_get_an_unpublished_revocation_of_0_2_0(cluster, office):
    paris = cluster.add_node("paris", "office")
    cluster.start()
    revoke(office, "contractor")
    for name in ("london", "home-17"):
        sign_revocation(office, name)
    # Release 0.2.0 wrote neither.
    shutil.rmtree(cluster.ca_directory / "offline")
    (cluster.ca_directory / "origin").unlink()
    rome = cluster.add_node("rome", "office", seeds=[paris.address])
    rome.start()
    rome.stop()
    revocations = (rome.state_directory / "revocations.state").read_bytes()
    assert b"contractor" in revocations
    assert b"london" not in revocations and b"home-17" not in revocations


def test_unpublished_revocation_keeps_that_of_an_earlier_holder(cluster, office, home):
    office.start()
    revoke(office, home.name)
    published = (cluster.ca_directory / "revoked" / home.name).read_bytes()
    shutil.rmtree(home.state_directory)
    cluster.add_node(home.name)
    sign_revocation(office, home.name)
    assert published in [path.read_bytes() for path in cluster.ca_directory.glob("revoked/*")]
    paris = cluster.add_node("paris", "office")
    assert (paris.state_directory / "revocations.state").read_bytes().count(b"home-17") == 1
    paris.start()


def test_revocation_that_was_signed_twice_stays_unpublished(cluster, office, home):
    for _ in range(2):
        sign_revocation(office, home.name)
    paris = cluster.add_node("paris", "office")
    assert b"home-17" not in (paris.state_directory / "revocations.state").read_bytes()


def test_publication_at_a_new_office_needs_the_confirmation(cluster, office):
    office.start()
    add_joined_node(cluster, invite(office), "member")
    signed_path = sign_revocation(office, "london")
    paris = cluster.add_node("paris", "office")
    paris.start(waits_until_ready=False)
    wait_until(lambda: paris.get_status()["network"]["linked_office_count"], "it has a link")
    for path in (signed_path, cluster.ca_directory / "revoked/london"):
        assert "would also revoke" in paris.run("ca", "publish", path, expected_code=1).stderr


def test_unpublished_retirement_does_not_prevent_a_delegation(cluster, office, tmp_path):
    office.run("ca", "retire", "--dir", cluster.ca_directory, "london", "--out", tmp_path / "file")
    office.run("ca", "delegate", "--dir", cluster.ca_directory, office.state_directory)


def test_second_revocation_of_an_office_keeps_the_published_one(cluster, office):
    office.start()
    cluster.add_node("paris", "office")
    revoke(office, "paris", "--revoke-homes")
    published = (cluster.ca_directory / "revoked/paris").read_bytes()
    sign_revocation(office, "paris")
    assert published in [path.read_bytes() for path in cluster.ca_directory.glob("revoked/paris.*")]
