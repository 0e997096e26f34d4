"""Administration by other users, and on file systems with fewer features."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from cluster import TIMEOUT, VANTAGE, Cluster, run_vantage
from members import invite

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

SERVICE_USER, OTHER_USER, SERVICE_GROUP = 61001, 61002, 61000


@pytest.fixture
def cluster():
    """A cluster whose directory, with a copy of the program, is accessible to other users."""
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        shutil.copy(VANTAGE, directory)
        instance = Cluster(Path(directory))
        yield instance
        instance.close()


def give_to_service(directory):
    directory.chmod(0o750)
    for path in (directory, *directory.iterdir()):
        os.chown(path, SERVICE_USER, SERVICE_GROUP)


def make_wrapper(cluster, user):
    """Returns a command that runs the copy of the program as `user`, instead of its argument."""
    return ["setpriv", f"--reuid={user}", f"--regid={SERVICE_GROUP}", "--clear-groups",
            "sh", "-c", f'exec {cluster.directory / VANTAGE.name} "$@"']


def run_as(user, node, *arguments):
    return subprocess.run(
        [*make_wrapper(node.cluster, user), VANTAGE, *arguments, "--config", node.config_path],
        capture_output=True, text=True, timeout=TIMEOUT)


def test_only_root_and_the_daemons_user_administer(cluster, office):
    give_to_service(office.state_directory)
    run_vantage("ca", "delegate", "--dir", cluster.ca_directory, office.state_directory)
    office.start(make_wrapper(cluster, SERVICE_USER))

    assert run_as(OTHER_USER, office, "status").returncode == 0
    for arguments in (["ca", "invite", "--group", "finance"], ["ca", "invitations"],
                      ["ca", "cancel", "0" * 16], ["force-ready"]):
        result = run_as(OTHER_USER, office, *arguments)
        assert (result.returncode, result.stdout) == (1, "")
        assert "only root and the daemon's user" in result.stderr
    assert run_as(SERVICE_USER, office, "ca", "invite").stdout.startswith("vantage1-")


def test_identity_that_root_joins_belongs_to_the_service(cluster, office, home):
    office.start()
    (home.state_directory / "identity.key").unlink()
    give_to_service(home.state_directory)
    home.write_config()
    home.run("join", invite(office), "--name", "home-18")
    home.start(make_wrapper(cluster, SERVICE_USER))
    assert home.get_status()["name"] == "home-18"


@pytest.mark.skipif(not Path("/dev/fuse").exists(), reason="needs FUSE")
def test_keys_are_created_without_rename_noreplace(cluster, office):
    office.start()
    mount = cluster.directory / "mount"
    mount.mkdir()
    subprocess.run(["bindfs", mount, mount], check=True)
    try:
        run_vantage("ca", "init", "--dir", mount / "ca")
        run_vantage("ca", "init", "--dir", mount / "ca", expected_code=2)
        run_vantage("join", invite(office), "--name", "new", "--config", mount / "new.toml")
        for path in (mount / "ca/root.key", mount / "new-state/identity.key"):
            assert path.read_bytes().startswith(b"vantage ")
            assert path.stat().st_mode & 0o777 == 0o600
    finally:
        subprocess.run(["umount", mount], check=True)


def test_container_bridges_do_not_displace_the_lan_address(cluster, office):
    script = """
        for index in 1 2 3 4 5 6 7 8 9; do
          ip link add br-$index type veth peer name peer-$index
          ip link set peer-$index up
          ip link set br-$index up
          [ $index = 9 ] || ip address add 172.2$index.0.1/16 dev br-$index
        done
        ip address add 192.168.1.5/24 dev br-9
        ip route add default via 192.168.1.1
        exec "$0" "$@"
    """
    office.config["listen"] = "0.0.0.0:7400"
    office.start(["unshare", "--net", "sh", "-ec", script], waits_until_ready=False)
    # A token lists the addresses in the order in which a record takes them.
    assert "leads to 192.168.1.5:7400, 172." in office.run("ca", "invite").stderr
