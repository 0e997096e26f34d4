"""[[mirror]]: a daemon follows a path of another node's share."""

import datetime
import json
import mmap
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from cluster import TIMEOUT, wait_until
from disks import mount_directory, mount_tmpfs
from policies import apply_policy
from shares import (WITHOUT_CAPABILITIES, add_share, allow_group_access, is_public, list_files,
                    list_paths, make_user_wrapper, read_texts, requires_root, update_share,
                    write_build, write_texts)


def set_mirror(node, path, source="london:builds/latest", **keys):
    node.config["mirror"] = [{"from": source, "path": str(path), **keys}]
    if node.process:
        node.reload()
    return path


def get_mirror(node):
    [mirror] = node.get_status()["mirrors"]
    return mirror


def wait_for_state(node, state):
    return wait_until(lambda: (mirror := get_mirror(node))["state"] == state and mirror,
                      f"the mirror of {node.name} is {state}")


def wait_for_texts(root, texts):
    def matches():
        try:
            return read_texts(root) == texts
        except FileNotFoundError:
            return False
    wait_until(matches, f"{root} has {texts}")


def publish_build(share, name, texts):
    write_texts(share / name, texts)
    (share / "next").symlink_to(name)
    (share / "next").replace(share / "latest")
    return texts


def count_gets(node):
    return node.read_log().count("operation=get")


def format_hours(start_offset_h, end_offset_h):
    return "-".join(f"{datetime.datetime.now() + datetime.timedelta(hours=offset):%H:%M}"
                    for offset in (start_offset_h, end_offset_h))


def test_mirror_follows_a_symlink_an_edit_and_a_mode(home, share, tmp_path):
    publish_build(share, "1", {"a": "1", "deep/b": "1", "c.pdb": "1"})
    copy = set_mirror(home, tmp_path / "new/copy", exclude=["*.pdb"], delete=True)
    wait_for_texts(copy, {"a": "1", "deep/b": "1"})
    write_texts(copy, {"own.pdb": "mine"})

    texts = publish_build(share, "2", {"deep/b": "2"}) | {"own.pdb": "mine"}
    wait_for_texts(copy, texts)
    write_texts(share / "2", {"deep/b": "3"})
    wait_for_texts(copy, texts | {"deep/b": "3"})
    (share / "2/deep/b").chmod(0o755)
    wait_until(lambda: (copy / "deep/b").stat().st_mode & 0o100, "the file is executable")

    version = json.loads(home.run("get", "--json", "london:builds/2", tmp_path / "2").stdout)
    assert wait_for_state(home, "current")["version"] == version["version"]
    assert "Mirror:" in home.run("status").stdout


def test_mirror_keeps_extra_entries_by_default_and_repairs_its_copy(home, share, tmp_path):
    publish_build(share, "1", {"a": "1"})
    copy = set_mirror(home, write_texts(tmp_path / "copy", {"own": "mine"}))
    wait_for_state(home, "current")
    (copy / "a").unlink()
    wait_for_texts(copy, {"a": "1", "own": "mine"})


@pytest.mark.parametrize("edit", [lambda path: path.write_text("2"), Path.unlink,
                                  lambda path: path.with_name("extra").touch(),
                                  lambda path: path.chmod(0o700),
                                  lambda path: os.utime(path, (1, 1)),
                                  lambda path: path.parent.chmod(0o555)],
                         ids=["written", "deleted", "added", "mode", "time", "directory_mode"])
def test_edit_right_after_a_commit_is_repaired(home, share, tmp_path, edit):
    # The daemon reads the metadata of these before that of the edited file.
    texts = {f"many/{index}": "1" for index in range(3000)}
    texts = publish_build(share, "1", texts | {"z/a": "1"})
    copy = set_mirror(home, tmp_path / "copy", delete=True)
    deadline = time.monotonic() + TIMEOUT
    while not (copy / "z/a").exists() or len(os.listdir(copy)) > 2:
        assert time.monotonic() < deadline
        time.sleep(0.0005)
    edit(copy / "z/a")
    wait_for_texts(copy, texts)

    def read_attributes(root):
        status = (root / "z/a").stat()
        return status.st_mode, status.st_mtime_ns, (root / "z").stat().st_mode

    wait_until(lambda: read_attributes(copy) == read_attributes(share / "1"),
               "the copy has the attributes of its source")


@requires_root
@pytest.mark.skipif(not Path("/dev/fuse").exists(), reason="needs FUSE")
def test_modes_that_the_file_system_omits_are_no_edit(home, share, tmp_path):
    publish_build(share, "1", {"a": "1"})
    (share / "1/a").chmod(0o751)
    (tmp_path / "disk").mkdir()
    command = ["bindfs", "--chmod-ignore", tmp_path / "disk"]
    with mount_directory(command, tmp_path / "mount") as directory:
        set_mirror(home, directory / "copy")
        wait_for_state(home, "current")
        assert home.stop() == 0
        home.start()
        wait_for_state(home, "current")
        assert home.stop() == 0
    assert home.read_log().count("mirror: path=") == 1


def test_source_that_becomes_a_file_fails_and_changes_nothing(home, share, tmp_path):
    texts = publish_build(share, "1", {"a": "1"})
    copy = set_mirror(home, f"{tmp_path}/copy/", delete=True)
    wait_for_state(home, "current")
    (share / "next").write_text("file")
    (share / "next").replace(share / "latest")
    assert "is a directory" in wait_for_state(home, "failed")["problem"]
    assert read_texts(Path(copy)) == texts


def test_restarts_cost_no_transfer_and_miss_no_version(office, home, share, tmp_path):
    texts = publish_build(share, "1", {"a": "1"})
    copy = set_mirror(home, tmp_path / "copy")
    wait_for_state(home, "current")
    wait_until(lambda: count_gets(office) == 1, "the office logs the transfer")
    assert home.stop() == 0
    home.start()
    wait_for_state(home, "current")
    assert (count_gets(office), read_texts(copy)) == (1, texts)

    office.stop(signal.SIGKILL)
    texts = publish_build(share, "2", {"a": "2"})
    office.start()
    wait_for_texts(copy, texts)
    wait_until(lambda: home.get_status()["health"] == "ok", "the home is healthy")


def test_problems_show_in_health_until_they_end(cluster, office, home, tmp_path):
    share = add_share(office, tmp_path / "share")
    parent = tmp_path / "read-only"
    parent.mkdir(0o555)
    copy = set_mirror(home, parent / "copy")
    office.start()
    home.start(WITHOUT_CAPABILITIES)

    def wait_for_health(text):
        wait_until(lambda: text in home.get_status()["health"], f"the health has {text!r}")

    wait_for_health("No such file")
    texts = publish_build(share, "1", {"a": "1"})
    wait_for_health("Permission denied")
    parent.chmod(0o755)
    wait_for_texts(copy, texts)
    wait_until(lambda: home.get_status()["healthy"], "the home is healthy")
    update_share(office, allow=["node:other"])
    wait_for_health("is not in the allow list")


def test_reload_and_hours_stop_a_transfer_that_later_resumes(home, share, tmp_path):
    write_build(share / "latest")
    copy = set_mirror(home, tmp_path / "local/copy", max_rate_mbit=8, hours=format_hours(-1, 1))
    wait_until(lambda: len(list_files(copy.parent)) > 4, "the mirror has staged files")
    set_mirror(home, copy, hours=format_hours(2, 3))
    wait_for_state(home, "outside_hours")
    assert list_paths(copy) == []

    set_mirror(home, copy)
    wait_for_state(home, "current")
    assert read_texts(copy) == read_texts(share / "latest")
    resumed, cancelled = json.loads(home.run("transfers", "--json").stdout)["transfers"]
    assert (resumed["role"], resumed["state"], cancelled["state"]) == ("mirror", "ok", "failed")
    assert resumed["transferred_bytes"] < resumed["total_bytes"]

    del home.config["mirror"]
    home.reload()
    assert home.get_status()["mirrors"] == [] and len(list_paths(copy)) == 30


def test_end_of_the_hours_stops_an_update(office, home, tmp_path):
    write_build(add_share(office, tmp_path / "share") / "latest")
    copy = set_mirror(home, tmp_path / "copy", max_rate_mbit=1, hours="23:00-24:00")
    office.start()
    # In this time zone it is 23:59:55.
    offset = datetime.timedelta(seconds=(int(time.time()) + 5) % 86400)
    home.start(["env", f"TZ=WEST+{offset}"])
    wait_for_state(home, "outside_hours")
    assert list_paths(copy) == [] and home.get_status()["healthy"]


def test_daemon_stops_during_an_update(home, share, tmp_path):
    write_build(share / "latest")
    set_mirror(home, tmp_path / "copy", max_rate_mbit=1)
    wait_for_state(home, "updating")
    assert home.stop() == 0
    assert "not waiting" not in home.read_log()


def test_office_offers_only_whole_versions_of_its_mirror(cluster, office, home, tmp_path):
    share = add_share(office, tmp_path / "share", allow=["*"])
    paris = cluster.add_node("paris", "office")
    paris_copy = add_share(paris, tmp_path / "paris", allow_write=[]) / "latest"
    paris_copy.mkdir()
    set_mirror(paris, paris_copy, delete=True)
    copy = set_mirror(home, write_texts(tmp_path / "copy", {"0": "0"}), "paris:builds/latest",
                      delete=True)
    cluster.start()
    assert "incomplete" in wait_for_state(home, "failed")["problem"]
    assert read_texts(copy) == {"0": "0"}

    def read_build():
        shutil.rmtree(tmp_path / "read", ignore_errors=True)
        if home.run("get", "paris:builds/latest", tmp_path / "read", expected_code=None).returncode:
            return None
        contents = list(read_texts(tmp_path / "read").values())
        assert contents == 40 * contents[:1]
        return contents[0]

    for build in "123":
        texts = publish_build(share, build, {f"{index}/{index}": build for index in range(40)})
        wait_until(lambda: read_build() == build, f"paris has build {build}")
    wait_for_texts(copy, texts)


def test_mirror_of_any_office_leaves_one_that_stops(cluster, office, home, tmp_path):
    offices = {"london": office, "paris": cluster.add_node("paris", "office")}
    for name, node in offices.items():
        publish_build(add_share(node, tmp_path / name), "1", {"a": "1"})
    copy = set_mirror(home, tmp_path / "copy", "any:builds/latest")
    cluster.start()
    offices.pop(wait_for_state(home, "current")["node"]).stop()
    [other] = offices
    wait_for_texts(copy, publish_build(tmp_path / other, "2", {"a": "2"}))


@pytest.mark.parametrize("is_rollback", [False, True], ids=["build", "rollback"])
@pytest.mark.parametrize("uses_symlink", [False, True], ids=["put", "symlink"])
def test_mirror_of_any_office_waits_for_one_that_lags(cluster, office, home, tmp_path, uses_symlink,
                                                      is_rollback):
    paris = cluster.add_node("paris", "office")
    for node in (office, paris):
        add_share(node, tmp_path / node.name)
    cluster.start()

    def publish(node, build):
        if uses_symlink:
            return publish_build(tmp_path / node.name, build, {"a": build})
        if not (tmp_path / build).exists():
            write_texts(tmp_path / build, {"a": build})
        home.run("put", tmp_path / build, f"{node.name}:builds/latest")
        return {"a": build}

    publish(office, "1")
    copy = set_mirror(home, tmp_path / "copy", "any:builds/latest")
    wait_for_texts(copy, {"a": "1"})
    old, new = "21" if is_rollback else "12"
    publish(paris, old)
    update_share(paris, allow=["node:other"])
    for build in (old, new):
        wait_for_texts(copy, texts := publish(office, build))
    wait_for_state(home, "current")
    update_share(paris, allow=["*"])
    assert home.stop() == 0 and office.stop() == 0
    home.start()
    wait_until(lambda: "paris lags" in get_mirror(home)["problem"] or read_texts(copy) != texts,
               "the mirror has asked paris")
    assert read_texts(copy) == texts

    publish(paris, new)
    assert wait_for_state(home, "current")["node"] == "paris"
    wait_for_texts(copy, publish(paris, "3"))
    wait_for_texts(copy, publish(paris, "2"))


def test_replaced_build_that_reaches_another_office_late_is_no_rollback(cluster, office, home,
                                                                        tmp_path):
    paris = cluster.add_node("paris", "office")
    share, paris_share = (add_share(node, tmp_path / node.name) for node in (office, paris))
    texts = publish_build(share, "1", {"a": "1"})
    copy = set_mirror(home, tmp_path / "copy", "any:builds/latest")
    cluster.start()
    wait_for_texts(copy, texts)
    wait_for_texts(copy, texts := publish_build(share, "2", {"a": "2"}))
    wait_for_state(home, "current")
    assert home.stop() == 0 and office.stop() == 0
    publish_build(paris_share, "1", {"a": "1"})
    home.start()
    wait_until(lambda: "paris lags" in get_mirror(home)["problem"] or read_texts(copy) != texts,
               "the mirror has asked paris")
    assert read_texts(copy) == texts
    wait_for_texts(copy, publish_build(paris_share, "3", {"a": "3"}))


def test_rollback_reaches_a_mirror_through_another_office(cluster, office, home, tmp_path):
    share = add_share(office, tmp_path / "share", allow=["*"])
    paris = cluster.add_node("paris", "office")
    paris_share = add_share(paris, tmp_path / "paris", allow=["node:other"], allow_write=[])
    set_mirror(paris, paris_share / "latest", delete=True)
    texts = publish_build(share, "1", {"a": "1"})
    copy = set_mirror(home, tmp_path / "copy", "any:builds/latest")
    cluster.start()
    wait_for_texts(copy, publish_build(share, "2", {"a": "2"}))
    assert home.stop() == 0
    publish_build(share, "1", {})
    wait_for_texts(paris_share / "latest", texts)
    update_share(paris, allow=["*"])
    office.stop()
    home.start()
    wait_for_texts(copy, texts)


@pytest.fixture(params=["disk", pytest.param("tmpfs", marks=requires_root)])
def volume(request, tmp_path):
    if request.param == "disk":
        yield tmp_path / "volume"
    else:
        with mount_tmpfs(tmp_path / "volume", "1M") as directory:
            yield directory


def test_mirror_follows_a_write_that_sets_no_time(cluster, office, home, volume, tmp_path):
    publish_build(add_share(office, volume), "1", {"a": "1"})
    with open(volume / "1/a", "r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        content[:] = b"2"
        copy = set_mirror(home, tmp_path / "copy")
        cluster.start()
        wait_for_texts(copy, {"a": "2"})
        content[:] = b"3"
        wait_for_texts(copy, {"a": "3"})


def test_edit_that_keeps_size_mode_and_time_is_repaired(home, share, volume):
    texts = publish_build(share, "1", {"a": "1"})
    copy = set_mirror(home, volume / "copy")
    wait_for_state(home, "current")
    status = (copy / "a").stat()
    with open(copy / "a", "r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        # After a read fault, tmpfs sets not even the change time.
        content[0] += 1
    if (copy / "a").stat().st_mtime_ns != status.st_mtime_ns:
        os.utime(copy / "a", ns=(status.st_atime_ns, status.st_mtime_ns))
    wait_for_texts(copy, texts)


@requires_root
@pytest.mark.parametrize("path, mount_path", [("disk", "disk"), ("disk/new/copy", "disk"),
                                              ("copy", "copy/deep")])
def test_mirror_waits_for_its_unmounted_disk(home, share, tmp_path, path, mount_path):
    texts = publish_build(share, "1", {"deep/a": "1"})
    copy, mount_point = tmp_path / path, tmp_path / mount_path
    mount_point.mkdir(parents=True)
    with mount_tmpfs(tmp_path / "device", "1M") as device:
        with mount_directory(["mount", "--bind", device], mount_point):
            wait_for_texts(set_mirror(home, copy), texts)
            wait_for_state(home, "current")
        texts = publish_build(share, "2", {"deep/a": "2"})
        for _ in range(2):
            wait_until(lambda: "is not mounted" in get_mirror(home)["problem"]
                       or os.listdir(mount_point), "the mirror has checked its copy")
            assert os.listdir(mount_point) == []
            assert home.stop() == 0
            home.start()
        with mount_directory(["mount", "--bind", device], mount_point):
            wait_for_texts(copy, texts)


@requires_root
def test_mirror_with_a_damaged_mount_record_fails_until_it_is_deleted(home, share, tmp_path):
    texts = publish_build(share, "1", {"deep/a": "1"})
    copy = tmp_path / "copy"
    copy.mkdir()
    with mount_tmpfs(copy / "deep", "1M"):
        wait_for_texts(set_mirror(home, copy), texts)
        wait_for_state(home, "current")
        assert home.stop() == 0
        [record] = home.state_directory.glob("*.mounts")
        record.write_bytes(record.read_bytes()[:-1])
    home.start()
    wait_until(lambda: f'{record}" is damaged' in get_mirror(home)["problem"]
               or os.listdir(copy / "deep"), "the mirror has checked its copy")
    assert os.listdir(copy / "deep") == []
    record.unlink()
    wait_for_texts(copy, texts)


@pytest.mark.parametrize("path", [".", "link"])
def test_mirror_may_not_contain_the_state_directory(home, tmp_path, path):
    os.symlink(".", tmp_path / "link")
    set_mirror(home, path)
    home.write_config()
    assert "could replace it" in home.run("config", "check", expected_code=2).stderr


def test_mirror_of_a_policy_follows_no_symlink_below_its_directory(office, home, share, tmp_path):
    texts = publish_build(share, "1", {"a": "1"})
    for name in ("allowed", "outside"):
        (tmp_path / name).mkdir()
    link = tmp_path / "allowed/games"
    link.symlink_to("../outside")
    home.config["policy"] = {"mirror_directory": str(tmp_path / "allowed")}
    home.reload()
    apply_policy(office, '[[rule]]\nmembers = ["*"]\n'
                         'mirror = [{from = "london:builds/latest", path = "games/latest"}]\n')
    wait_until(lambda: "games" in home.get_status()["health"], "the mirror fails")
    assert list_paths(tmp_path / "outside") == []
    link.unlink()
    wait_for_texts(link / "latest", texts)


@requires_root
def test_mirror_runs_as_the_user_of_the_package(office, home, tmp_path):
    texts = publish_build(add_share(office, tmp_path / "share"), "1", {"deep/a": "1"})
    parent = tmp_path / "srv"
    parent.mkdir()
    allow_group_access(tmp_path)
    subprocess.run(["chown", "-R", "65534", parent, home.state_directory], check=True)
    copy = set_mirror(home, parent / "builds/latest")
    office.start()
    # As in the unit: no home directory, no new privileges and a read-only /usr and /etc.
    script = 'for path in /usr /etc; do mount --bind -o ro $path $path; done; exec "$@"'
    home.start(["unshare", "--mount", "sh", "-ec", script, "sh", "env", "-i", "/usr/bin/setpriv",
                "--no-new-privs", *make_user_wrapper(65534)[1:]])
    wait_for_state(home, "current")
    assert read_texts(copy) == texts and is_public(copy / "deep/a", parent)
    assert (copy / "deep/a").stat().st_uid == 65534


def test_mirrors_of_a_whole_share_and_of_a_file_use_peers(cluster, office, home, tmp_path):
    share = write_build(add_share(office, tmp_path / "share", allow=["*"]))
    paris = cluster.add_node("paris", "office")
    paris_share = set_mirror(paris, add_share(paris, tmp_path / "paris", allow_write=[]),
                             "london:builds", delete=True)
    cluster.start()
    wait_until(lambda: paris.get_status()["peer_distribution"]["version_count"], "paris can serve")
    wait_for_texts(set_mirror(home, tmp_path / "copy", "london:builds", max_rate_mbit=50),
                   read_texts(share))
    assert paris.get_status()["peer_distribution"]["served_bytes"] > 0

    file = set_mirror(home, tmp_path / "file", "paris:builds/0")
    wait_for_state(home, "current")
    (share / "0").write_text("new")
    wait_until(lambda: file.read_bytes() == b"new", "the change passes both mirrors")
    assert read_texts(paris_share) == read_texts(share)
