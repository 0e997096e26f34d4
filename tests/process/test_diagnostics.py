"""Each lasting local cause of failed requests is in the health, in `doctor` and in the log."""

import contextlib
import json
import os
import random
import resource
import shlex
import shutil
import socket
import struct
import subprocess
import threading
import time

import pytest
from cluster import VANTAGE, wait_until
from disks import create_ext4_disk, fill_disk, mount_directory, mount_tmpfs, requires_loop_devices
from emulation import requires_emulator
from hosts import create_host
from members import wait_until_voting
from shares import (WITHOUT_CAPABILITIES, add_share, allow_group_access, make_user_wrapper,
                    requires_root, update_share, write_texts)

from bench.programs import locate_volatile_record

MAX_CLIENT_COUNT = 4096


def wait_for_problem(node, check_name, text, timeout=60):
    wait_until(lambda: text in node.get_status()["health"], f"the health has {text!r}", timeout)
    checks = json.loads(node.run("doctor", "--json", expected_code=1).stdout)["checks"]
    assert any((check["name"], check["result"]) == (check_name, "error")
               and text in check["detail"] and check["fix"] for check in checks), checks
    node.wait_for_log(text)


def wait_until_healthy(node):
    wait_until(lambda: node.get_status()["healthy"], f"{node.name} is healthy")


@contextlib.contextmanager
def change_mode(path, mode):
    path.chmod(mode)
    yield
    path.chmod(0o755)


@contextlib.contextmanager
def move_away(path):
    moved_path = path.rename(path.with_suffix(".moved"))
    yield
    moved_path.rename(path)


@contextlib.contextmanager
def remount_read_only(path):
    subprocess.run(["mount", "-o", "remount,ro", path], check=True)
    yield
    subprocess.run(["mount", "-o", "remount,rw", path], check=True)


@contextlib.contextmanager
def unmount_disk(path):
    other_path = path.with_suffix(".moved")
    other_path.mkdir()
    subprocess.run(["mount", "--bind", path, other_path], check=True)
    subprocess.run(["umount", "--lazy", path], check=True)
    try:
        yield
    finally:
        subprocess.run(["mount", "--bind", other_path, path], check=True)
        subprocess.run(["umount", "--lazy", other_path], check=True)


@contextlib.contextmanager
def occupy_disk(path):
    fill_disk(path / "filler")
    yield
    (path / "filler").unlink()


@contextlib.contextmanager
def damage_file(path):
    content = path.read_bytes()
    path.write_bytes(b"damaged")
    yield
    path.write_bytes(content)


# By the text that names the cause. Each takes the share's directory and the office.
SHARE_FAULTS = {
    "Permission denied": lambda share, _: change_mode(share, 0o555),
    "open": lambda share, _: change_mode(share, 0o600),
    "No such file": lambda share, _: move_away(share),
    "Read-only": lambda share, _: remount_read_only(share.parent),
    "is full": lambda share, _: occupy_disk(share.parent),
    "is damaged": lambda _, office: damage_file(office.state_directory / "share-mounts/builds"),
    "is not mounted": lambda share, _: unmount_disk(share.parent),
}


@requires_root
@pytest.mark.parametrize("text", SHARE_FAULTS)
def test_share_that_fails_requests_is_named_until_its_repair(cluster, office, home, tmp_path, text):
    source = write_texts(tmp_path / "source", {"file": "data"}) / "file"
    (tmp_path / "disk/share").mkdir(parents=True)
    with mount_tmpfs(tmp_path / "disk", "4M") as disk:
        share = add_share(office, disk / "share", retention_days=0)
        office.start(WITHOUT_CAPABILITIES)
        home.start()
        home.run("ls", "london:builds")
        assert office.get_status()["healthy"]
        with SHARE_FAULTS[text](share, office):
            home.run("put", source, "london:builds/file", expected_code=1)
            wait_for_problem(office, "share", text)
            assert office.get_status()["health"].startswith('share "builds"')
        wait_until_healthy(office)
        home.run("put", source, "london:builds/file")


def test_share_with_only_a_writable_subdirectory_is_healthy(cluster, office, home, tmp_path):
    share = add_share(office, tmp_path / "share", retention_days=0)
    (share / "team").mkdir()
    (share / "lost+found").mkdir(0)
    source = write_texts(tmp_path / "source", {"file": "data"}) / "file"
    with change_mode(share, 0o555), change_mode(share / "team", 0o555):
        office.start(WITHOUT_CAPABILITIES)
        home.start()
        wait_for_problem(office, "share", "Permission denied")
        (share / "team").chmod(0o755)
        wait_until_healthy(office)
        home.run("put", source, "london:builds/team/file")


@requires_root
@pytest.mark.parametrize("layout", ["nested", "unlistable", "large", "no_size", "inner_disk"])
def test_share_that_accepts_a_put_is_healthy(cluster, office, home, tmp_path, layout):
    source = write_texts(tmp_path / "source", {"file": "data"}) / "file"
    (tmp_path / "share").mkdir()
    with contextlib.ExitStack() as stack:
        file_system = "ramfs" if layout == "no_size" else "tmpfs"
        share = add_share(office, stack.enter_context(mount_directory(
            ["mount", "-t", file_system, "-o", "mode=755", file_system], tmp_path / "share")),
            retention_days=0)
        (share / "projects/incoming").mkdir(parents=True)
        if layout == "large":
            for index in range(300):
                (share / f"archive-{index}").mkdir(0o555)
        if layout == "inner_disk":
            stack.enter_context(mount_tmpfs(share / "projects/incoming", "4M"))
            stack.enter_context(remount_read_only(share))
        elif layout != "no_size":
            share.chmod(0o555)
            (share / "projects").chmod(0o111 if layout == "unlistable" else 0o555)
        # A second share fails, which shows that the probes have run.
        office.config["share"].append(office.config["share"][0] | {
            "name": "other", "path": str(tmp_path / "missing")})
        office.start(WITHOUT_CAPABILITIES)
        home.start()
        home.run("put", source, "london:builds/projects/incoming/file")
        wait_for_problem(office, "share", '"other"')
        assert len(office.get_status()["service_problems"]) == 1
        office.stop()


@requires_loop_devices
def test_stalled_state_disk_is_named(cluster, office, tmp_path):
    with create_ext4_disk(tmp_path) as disk:
        subprocess.run(["cp", "-a", office.state_directory, disk / "state"], check=True)
        office.config |= {"state_dir": str(disk / "state"), "socket": str(tmp_path / "socket")}
        office.start(waits_until_ready=False)
        office.run("force-ready")
        wait_until_healthy(office)
        office.run("ca", "invite")
        subprocess.run(["/sbin/fsfreeze", "--freeze", disk], check=True)
        try:
            office.run("ca", "invite", expected_code=1)
            wait_for_problem(office, "state", "has not completed a write")
        finally:
            subprocess.run(["/sbin/fsfreeze", "--unfreeze", disk], check=True)
        wait_until_healthy(office)
        office.run("ca", "invite")
        office.stop()


@requires_loop_devices
def test_share_that_blocks_only_writes_is_named(office, tmp_path):
    with create_ext4_disk(tmp_path) as disk:
        add_share(office, disk / "share")
        office.start()
        subprocess.run(["/sbin/fsfreeze", "--freeze", disk], check=True)
        try:
            # The documented time for a file system that does not answer, and one more probe.
            time.sleep(25)
            assert not office.get_status()["healthy"]
            office.stop()
        finally:
            subprocess.run(["/sbin/fsfreeze", "--unfreeze", disk], check=True)


@requires_root
def test_share_that_cannot_create_a_file_is_named(office, tmp_path):
    """As with an exhausted quota, the disk has free blocks."""
    with mount_directory(["mount", "-t", "tmpfs", "-o", "size=4M,nr_inodes=3", "tmpfs"],
                         tmp_path / "disk") as disk:
        share = write_texts(add_share(office, disk / "share"), {"file": "data"})
        office.start()
        wait_for_problem(office, "share", "No space left")
        (share / "file").unlink()
        wait_until_healthy(office)


def test_large_share_without_a_writable_directory_is_named(office, tmp_path):
    share = add_share(office, tmp_path / "share")
    for index in range(1000):
        (share / str(index)).mkdir(0o555)
    with change_mode(share, 0o555):
        office.start(WITHOUT_CAPABILITIES)
        wait_for_problem(office, "share", "Permission denied")
        (share / "500").chmod(0o755)
        wait_until_healthy(office)


def test_joins_that_wait_for_a_voter_are_named(cluster, office):
    paris, tokyo = (cluster.add_node(name, "office", ["--intermediate"])
                    for name in ("paris", "tokyo"))
    cluster.start()
    wait_until_voting(office, paris, tokyo)
    office.run("ca", "invite")
    tokyo.stop()
    paris.stop()
    locate_volatile_record(paris.state_directory).unlink()
    paris.start()
    office.run("ca", "invite", expected_code=1)
    wait_for_problem(paris, "quorum", "no answer from tokyo", timeout=120)
    tokyo.start()
    wait_until_healthy(paris)
    office.run("ca", "invite")


@requires_emulator
def test_office_that_reaches_the_voters_through_a_relay_is_healthy(cluster, office):
    others = [cluster.add_node(f"office-{index}", "office", ["--intermediate"])
              for index in range(4)]
    ports = ", ".join(str(node.address[1]) for node in others[1:])
    with create_host() as host:
        for node in cluster.nodes:
            node.start(host.wrapper, waits_until_ready=False)
        for node in cluster.nodes:
            node.wait_until_ready()
        wait_until_voting(*cluster.nodes)
        host.run_nft("table ip filter { chain input { type filter hook input priority 0; "
                     f"udp sport {office.address[1]} udp dport {{ {ports} }} drop; "
                     f"udp dport {office.address[1]} udp sport {{ {ports} }} drop; }}; }}")
        # The links' timeout, and the 45 s after which a missing quorum is reported.
        time.sleep(60)
        assert office.get_status()["health"] == "ok"
        office.run("ca", "invite")


def test_servers_start_after_a_shortage_of_local_clients(cluster, office, home, tmp_path):
    cluster.start()
    write_texts(add_share(office, tmp_path / "share"), {"build/file": "data"})
    office.write_config()
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as stack:
        for _ in range(MAX_CLIENT_COUNT):
            stack.enter_context(socket.socket(socket.AF_UNIX)).connect(str(office.socket_path))
        office.reload()
        office.wait_for_log("cannot serve shares")
    wait_until(lambda: home.run("ls", "london:builds", expected_code=None).returncode == 0,
               "the share is served")
    wait_for_mirror(home, tmp_path / "mirror")


def wait_for_mirror(home, path):
    home.config["mirror"] = [{"from": "london:builds/build", "path": str(path)}]
    home.reload()
    wait_until((path / "file").exists, "the mirror is filled")


@requires_root
@pytest.mark.parametrize("spare_thread_count", [0, 2])
def test_servers_start_after_a_shortage_of_threads(cluster, office, home, tmp_path,
                                                   spare_thread_count):
    # The limit counts all threads of a user.
    user_id = random.SystemRandom().randrange(100_000, 1 << 30)
    allow_group_access(tmp_path)
    program = shutil.copy(VANTAGE, tmp_path)
    subprocess.run(["chown", "-R", str(user_id), office.state_directory], check=True)
    as_user = make_user_wrapper(user_id)
    office.start([*as_user, "sh", "-c", f'exec {program} "$@"'])
    home.start()
    office.run("reload")
    pid = office.process.pid
    soft_limit = resource.getrlimit(resource.RLIMIT_NPROC)[0]

    def set_thread_limit(count):
        subprocess.run([*as_user, "prlimit", f"--pid={pid}", f"--nproc={count}:"], check=True)

    write_texts(add_share(office, tmp_path / "share", allow_write=[]), {"build/file": "data"})
    office.write_config()
    # A reload reads the file on a thread, which may end before the servers start.
    set_thread_limit(len(os.listdir(f"/proc/{pid}/task")) + 1 + spare_thread_count)
    assert "cannot serve" in office.run("reload", expected_code=1).stderr
    wait_for_problem(office, "daemon", "cannot serve")
    set_thread_limit(soft_limit)
    wait_until_healthy(office)
    home.run("ls", "london:builds")
    wait_for_mirror(home, tmp_path / "mirror")


def test_denied_mirror_is_logged_as_denied(cluster, office, home, tmp_path):
    add_share(office, tmp_path / "share", allow=["group:other"])
    home.config["mirror"] = [{"from": "london:builds", "path": str(tmp_path / "mirror")}]
    cluster.start()
    results = wait_until(lambda: read_access_results(office), "the request is logged")
    assert set(results) == {("result=denied", "accepted=false")}


def read_access_results(node):
    path = node.state_directory / "access.log"
    lines = path.read_text().splitlines() if path.exists() else []
    return [tuple(shlex.split(line)[3:5]) for line in lines]


def test_access_log_has_the_result_of_a_transfer(office, home, share, tmp_path):
    expected_results = []

    def assert_logged(result, is_accepted, *arguments):
        home.run(*arguments, expected_code=0 if result == "ok" else 1)
        expected_results.append((f"result={result}", f"accepted={json.dumps(is_accepted)}"))
        wait_until(lambda: len(read_access_results(office)) >= len(expected_results),
                   "the request is logged")
        assert read_access_results(office) == expected_results

    source = write_texts(tmp_path / "source", {"file": "data"}) / "file"
    assert_logged("ok", True, "put", source, "london:builds/file")
    assert_logged("ok", True, "get", "london:builds/file", tmp_path / "copy")
    assert_logged("io_error", True, "get", "london:builds/missing", tmp_path / "missing")
    source.write_text("other data")
    assert_logged("conflict", True, "put", "--if-absent", source, "london:builds/file")
    update_share(office, allow_write=[])
    assert_logged("denied", False, "put", source, "london:builds/file")
    update_share(office, allow=["group:other"])
    assert_logged("denied", False, "ls", "london:builds")
    assert office.get_status()["connection_failures"]["denied"] == 2


@pytest.mark.parametrize("key", ["listen_tcp", "hostnames"])
def test_checks_refuse_what_the_role_forbids(cluster, office, home, key):
    for node in (office, home):
        if key == "listen_tcp":
            node.config[key] = node.config["listen"]
        else:
            node.add_service("web", cluster.allocate_address(), hostnames=["web.example.com"])
        node.write_config()
    office.run("config", "check")
    for command in (["run"], ["config", "check"], ["doctor"]):
        result = home.run(*command, expected_code=2)
        assert key in result.stdout + result.stderr


def test_ping_shows_no_loss_on_a_new_link(cluster, home):
    cluster.start()
    [hop] = json.loads(home.run("ping", "london", "--json").stdout)["route"]["hops"]
    [link] = home.get_status()["links"]
    # A paused process can make a packet count as lost.
    assert hop["outbound_loss"] == 0 or link["outbound_loss"] > 0


def serve_old_replies(listener):
    """Answers each call of the local protocol with only the name and version of release 0.2.1."""
    header, reply = struct.Struct("!IQ"), b'{"name":"london","version":"0.2.1"}'
    call_type, result_type = 2, 5
    with contextlib.suppress(OSError):
        while True:
            with listener.accept()[0] as connection, connection.makefile("rb") as reader:
                while encoded := reader.read(header.size):
                    word, channel = header.unpack(encoded)
                    reader.read(word & 0xFFFFFF)
                    if word >> 24 == call_type:
                        connection.sendall(
                            header.pack(result_type << 24 | len(reply), channel) + reply)


def test_commands_name_a_daemon_of_another_release(cluster, office):
    office.write_config()
    with socket.create_server(str(office.socket_path), family=socket.AF_UNIX) as listener:
        threading.Thread(target=serve_old_replies, args=(listener,), daemon=True).start()
        for command in (["status"], ["doctor"],
                        ["ca", "revoke", "--dir", cluster.ca_directory, "home-17"]):
            error = office.run(*command, expected_code=1).stderr
            assert "vantage 0.2.1; restart the daemon" in error
        listener.shutdown(socket.SHUT_RDWR)
