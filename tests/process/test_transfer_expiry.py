"""Only its own share's `retention_days`, in time that has passed, deletes retained data."""

import json
import signal
import subprocess
import tarfile
from pathlib import Path

import pytest
from cluster import REPOSITORY, wait_until
from disks import mount_tmpfs
from shares import (list_files, make_clock_wrapper, read_texts, requires_root, update_share,
                    write_random_file, write_texts)

# tests/fixtures/generate_share.py describes it.
OLD_SHARE = REPOSITORY / "tests/fixtures/share-0.3.0.tar.xz"


def has_text(root, text):
    try:
        return any(path.read_bytes() == text.encode() for path in list_files(root))
    except FileNotFoundError:
        return True


def displace_text(home, directory, remote_path, text):
    """Replaces the file `directory`/asset, which has `text`. Returns the commit's ID."""
    write_texts(directory, {"asset": text})
    source = write_texts(home.cluster.directory / "source", {"asset": "new"})
    result = home.run("put", "--json", source / "asset", f"{remote_path}/asset")
    return json.loads(result.stdout)["commit_id"]


def read_before(home, commit_id, remote_path):
    copy = home.cluster.directory / "before"
    home.run("get", "--before", commit_id, f"{remote_path}/asset", copy)
    return copy.read_text()


def make_share(name, path, retention_days):
    path.mkdir(exist_ok=True)
    return {"name": name, "path": str(path), "allow": ["*"], "allow_write": ["*"],
            "retention_days": retention_days}


def wait_for_sweep(share, start_sweep):
    """Plants a record that a sweep of the history visits last, and gives a checkpoint."""
    directory = share / ".vantage-partial-history" / ("f" * 24)
    directory.mkdir(parents=True)
    start_sweep()
    wait_until(lambda: list(directory.glob("age-*")), "the share has been swept")
    subprocess.run(["rm", "-r", directory], check=True)


@pytest.mark.parametrize("offset", ["-30d", "+30d"])
def test_wrong_clock_deletes_neither_retained_nor_partial_data(office, home, share, upload, offset):
    commit_id = displace_text(home, share, "london:builds", "retained")
    write_random_file(upload.source, 24_000_000)
    with upload.start_staging():
        pass
    office.stop()
    wait_for_sweep(share, lambda: office.start(make_clock_wrapper(offset), waits_until_ready=False))
    office.stop(signal.SIGKILL)
    office.start()
    assert read_before(home, commit_id, "london:builds") == "retained"
    assert upload.run()["transferred_bytes"] < 24_000_000


@pytest.mark.parametrize("path", ["", "art"])
def test_share_keeps_its_retention_inside_one_with_less(office, home, share, upload, path):
    office.config["share"].append(make_share("art", share / path, 90))
    update_share(office, retention_days=0)
    commit_id = displace_text(home, share / path, "london:art", "retained")
    write_texts(upload.source, {"asset": "other"})
    upload.run()
    wait_for_sweep(share, office.reload)
    assert read_before(home, commit_id, "london:art") == "retained"
    # Its paths are relative to its own share.
    assert (commit_id in home.run("history", "london:builds").stdout) == (path == "")
    art = office.config["share"].pop()
    wait_for_sweep(share, office.reload)
    assert has_text(share, "retained")
    office.config["share"].append(art | {"retention_days": 0})
    office.reload()
    wait_until(lambda: not has_text(share, "retained"), "its own share has deleted it")


def test_deleted_inner_share_keeps_its_retained_data(office, home, share, upload):
    (share / "game").mkdir()
    office.config["share"].append(make_share("art", share / "game/art", 90))
    update_share(office, retention_days=0)
    displace_text(home, share / "game/art", "london:art", "retained")
    write_texts(upload.source, {"note": "note"})
    upload.run(options=["--delete"])
    wait_for_sweep(share, office.reload)
    assert has_text(share, "retained") and not has_text(share, "new")


@pytest.mark.parametrize("command", ['tar -C "$0" -c . | tar -C "$1" -x', 'cp -r "$0/." "$1"'])
def test_retained_data_of_a_copied_share_is_served_and_expires(office, home, share, upload,
                                                               tmp_path, command):
    content = write_random_file(upload.destination / "large", 1_000_000).read_bytes()
    write_texts(upload.destination, {"small": "retained", "edited": "before"})
    write_texts(upload.source, {"note": "note"})
    commit_id = upload.run(options=["--delete"])["commit_id"]
    (copy := tmp_path / "copy").mkdir()
    subprocess.run(["sh", "-c", command, share, copy], check=True)
    update_share(office, path=str(copy))
    assert (upload.get_before(commit_id) / "large").read_bytes() == content
    next(copy.rglob("edited")).write_text("after!")
    wait_until(lambda: update_share(office, retention_days=0)
               or "another program wrote" in office.read_log(), "the commit has expired")
    assert [path.name for path in list_files(next(copy.rglob("old")))] == ["edited"]


def test_share_of_release_0_3_0_gets_the_longest_retention_that_could_apply(office, home, share,
                                                                            upload):
    with tarfile.open(OLD_SHARE) as archive:
        archive.extractall(share)
    office.config["share"].append(make_share("alias", share, 90))
    wait_for_sweep(share, lambda: update_share(office, retention_days=0))
    [commit] = upload.list_commits("retained")
    assert read_texts(upload.get_before(commit["id"], "retained")) == {
        "asset": "retained asset", "data/map": "retained map"}
    office.config["share"].pop()
    wait_until(lambda: office.reload() or not has_text(share, "retained map"), "it has expired")


def test_running_put_deletes_by_the_present_retention(office, home, share, upload):
    update_share(office, retention_days=0)
    write_random_file(upload.source, 24_000_000)
    with upload.start_staging() as command:
        update_share(office, retention_days=30)
        commit_id = displace_text(home, share, "london:builds", "retained")
        command.remove_limit()
        command.finish()
    assert read_before(home, commit_id, "london:builds") == "retained"


def test_missing_share_neither_hides_nor_expires_its_backup(office, home, share, tmp_path):
    commit_id = displace_text(home, share, "london:builds", "retained")
    office.stop()
    office.config["share"][0]["retention_days"] = 0
    office.config["share"].append(make_share("backup", share.rename(tmp_path / "backup"), 365))
    wait_for_sweep(tmp_path / "backup", lambda: office.start(waits_until_ready=False))
    wait_until(lambda: commit_id in home.run("history", "london:backup", expected_code=None).stdout,
               "the backup lists the commit")
    assert read_before(home, commit_id, "london:backup") == "retained"


def test_missing_share_elsewhere_holds_no_data_of_release_0_3_0(office, share, tmp_path):
    with tarfile.open(OLD_SHARE) as archive:
        archive.extractall(share)
    office.config["share"].append(make_share("other", tmp_path / "other", 90))
    (tmp_path / "other").rmdir()
    wait_until(lambda: update_share(office, retention_days=0)
               or not has_text(share, "retained map"), "it has expired")


@requires_root
@pytest.mark.skipif(not Path("/proc/self/ns/time").exists(), reason="needs time namespaces")
def test_offset_of_a_time_namespace_is_no_uptime(office, home, share):
    commit_id = displace_text(home, share, "london:builds", "retained")
    office.stop()
    wait_for_sweep(share, lambda: office.start(["unshare", "--time", f"--boottime={100 * 86400}"]))
    assert read_before(home, commit_id, "london:builds") == "retained"


def test_get_that_deletes_a_share_spares_its_retained_data(office, home, share, tmp_path):
    (tmp_path / "srv").mkdir()
    office.config["share"].append(make_share("art", tmp_path / "srv/art", 90))
    office.reload()
    displace_text(home, tmp_path / "srv/art", "london:art", "retained")
    write_texts(share, {"note": "note"})
    error = home.run("get", "--delete", "london:builds", tmp_path / "srv", expected_code=1).stderr
    assert "displaced entries remain" in error and has_text(tmp_path / "srv", "retained")


@requires_root
def test_error_of_a_full_disk_names_the_share_that_retains_the_data(office, home, share, tmp_path):
    with mount_tmpfs(tmp_path / "disk", "8M") as disk:
        office.config["share"].append(make_share("former", disk, 7))
        office.reload()
        displace_text(home, disk, "london:former", "x" * 5_000_000)
        office.config["share"][-1] = make_share("renamed", disk, 0)
        office.reload()
        arguments = ["put", write_random_file(tmp_path / "large", 5_000_000), "london:renamed/"]
        assert 'retention_days of share "former"' in home.run(*arguments, expected_code=1).stderr
        office.config["share"].append(make_share("former", disk, 0))
        office.reload()
        wait_until(lambda: not has_text(disk, "x" * 5_000_000), "the advice has freed the space")
        home.run(*arguments)


@requires_root
def test_fast_clock_after_a_reboot_keeps_the_partial_data_of_a_get(home, share, download, tmp_path):
    write_random_file(download.source, 24_000_000)
    with download.start_staging():
        pass
    boot_id_path = write_texts(tmp_path, {"boot_id": "another boot"}) / "boot_id"
    write_texts(share, {"note": "note"})
    home.run("get", "london:builds/note", download.destination_directory / "note",
             wrapper=["unshare", "--mount", "sh", "-c",
                      'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"',
                      boot_id_path, *make_clock_wrapper("+30d")])
    assert download.run()["transferred_bytes"] < 24_000_000


def test_commit_of_release_0_3_0_keeps_its_path_when_the_root_moves(office, share, upload,
                                                                    tmp_path):
    with tarfile.open(OLD_SHARE) as archive:
        archive.extractall(share)
    wait_for_sweep(share, office.reload)
    # The former root gets the name with which the commit's path starts.
    (tmp_path / "outer").mkdir()
    share.rename(tmp_path / "outer/retained")
    update_share(office, path=str(tmp_path / "outer"))
    assert upload.list_commits("retained/asset") == []
    [commit] = upload.list_commits("retained/retained/asset")
    assert read_texts(upload.get_before(commit["id"], "retained/retained")) == {
        "asset": "retained asset", "data/map": "retained map"}
