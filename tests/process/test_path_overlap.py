"""Mirrors, writable shares and `state_dir` stay apart, however their paths are spelled."""

import pytest
from cluster import wait_until
from disks import mount_directory
from policies import apply_policy, get_policy_state, wait_for_policy
from shares import list_paths, read_texts, requires_root, write_texts

OWNER_TEXTS = {"work/frame": "only copy"}


def make_mirror(path, **keys):
    return {"from": "london:builds/game", "path": str(path), "delete": True, **keys}


def make_share(path, is_writable=True):
    return {"name": "work", "path": str(path), "allow": ["*"],
            "allow_write": ["*"] if is_writable else []}


def check_config(node, expected_code=2):
    node.write_config()
    return node.run("config", "check", expected_code=expected_code).stderr


def apply_mirror_rule(office, home, path, source="london:builds/game"):
    apply_policy(office, f'[[rule]]\nmembers = ["node:{home.name}"]\n[[rule.mirror]]\n'
                         f'from = "{source}"\npath = "{path}"\ndelete = true\n')
    wait_for_policy(1, home)


def wait_for_refusal(home):
    def is_refused():
        problems = [mirror["problem"] for mirror in home.get_status()["mirrors"]]
        problems += get_policy_state(home)["problems"]
        return any("overlaps" in problem for problem in problems)
    wait_until(is_refused, "a mirror is refused")


def wait_for_current_mirrors(home):
    wait_until(lambda: {mirror["state"] for mirror in home.get_status()["mirrors"]} == {"current"},
               "the mirrors are current")


@pytest.fixture
def disk(tmp_path):
    """A directory that the symlink "link" beside it leads to."""
    (tmp_path / "link").symlink_to("disk")
    return write_texts(tmp_path / "disk/game", OWNER_TEXTS).parent


@pytest.mark.parametrize("share_path", ["disk/game", "disk/game/work", "link/game/work"])
def test_mirror_may_contain_only_a_read_only_share(home, disk, tmp_path, share_path):
    home.config["mirror"] = [make_mirror(disk / "game")]
    home.config["share"] = [make_share(tmp_path / share_path)]
    assert 'overlaps the writable share "work"' in check_config(home)
    home.config["share"] = [make_share(tmp_path / share_path, is_writable=False)]
    check_config(home, expected_code=0)


@pytest.mark.parametrize("path", ["link", "link/game", "link/game/missing"])
def test_mirrors_may_not_overlap_through_a_symlink(home, disk, tmp_path, path):
    home.config["mirror"] = [make_mirror(disk / "game"), make_mirror(tmp_path / path)]
    assert "overlaps the mirror" in check_config(home)


def test_neither_mirror_nor_writable_share_may_be_a_part_of_the_state(home, tmp_path):
    (tmp_path / "link").symlink_to(home.state_directory)
    home.config["mirror"] = [make_mirror(tmp_path / "link/identity.key")]
    assert "overlaps state_dir" in check_config(home)
    home.config |= {"mirror": [], "share": [make_share(tmp_path / "link/share-mounts")]}
    assert "inside state_dir" in check_config(home)


def test_each_entry_of_the_state_directory_is_reserved(office, home, share, tmp_path):
    write_texts(share / "game", {"asset": "asset"})
    home.config["mirror"] = [make_mirror(tmp_path / "copy")]
    home.reload()
    wait_for_current_mirrors(home)
    names = {path.name for node in (office, home) for path in node.state_directory.iterdir()}
    assert {"identity.key", "lock"} <= names
    for name in names:
        home.config["mirror"] = [make_mirror(home.state_directory / name)]
        assert "overlaps" in check_config(home)


def test_mirror_and_share_in_unreserved_subdirectories_of_the_state_work(office, home, share):
    source = write_texts(share / "game", {"asset": "asset"})
    (work := home.state_directory / "work").mkdir()
    home.config |= {"mirror": [make_mirror(home.state_directory / "copy")],
                    "share": [make_share(work)]}
    check_config(home, expected_code=0)
    home.stop()
    home.start()
    wait_for_current_mirrors(home)
    home.run("put", source, f"{home.name}:work/")
    assert read_texts(work / "game") == read_texts(home.state_directory / "copy") \
        == {"asset": "asset"}


@pytest.mark.parametrize("table", ["mirror", "share"])
def test_daemon_starts_without_an_unsafe_mirror_or_share(home, share, disk, table):
    source = write_texts(share / "game", {"asset": "asset"})
    if table == "mirror":
        home.config |= {"mirror": [make_mirror(disk)], "share": [make_share(disk / "game")]}
    else:
        (directory := home.state_directory / "share-storage").mkdir()
        home.config["share"] = [make_share(directory)]
    cause = 'overlaps the writable share "work"' if table == "mirror" else "inside state_dir"
    assert cause in check_config(home)
    home.stop()
    home.start(waits_until_ready=False)
    wait_until(lambda: cause in home.run("status", expected_code=None).stdout
               and cause in home.get_status()["health"], "the health names the cause")
    assert cause in home.run("doctor", expected_code=None).stdout
    result = home.run("put", source, f"{home.name}:work/", expected_code=None)
    assert (result.returncode == 0) == (table == "mirror")
    assert OWNER_TEXTS.items() <= read_texts(disk / "game").items()


@pytest.mark.parametrize("share_path", ["disk", "link"])
def test_share_takes_uploads_beside_its_mirror_but_not_into_it(home, share, disk, tmp_path,
                                                               share_path):
    source = write_texts(share / "game", {"asset": "asset"})
    home.config |= {"mirror": [make_mirror(disk / "builds/latest")],
                    "share": [make_share(tmp_path / share_path)]}
    (disk / "builds").mkdir()
    (disk / "alias").symlink_to("builds/latest")
    home.reload()
    wait_for_current_mirrors(home)
    for path, destination in [(source, "builds"), (source, "builds/latest/"), (source, "alias/"),
                              (source / "asset", "builds/latest/new")]:
        result = home.run("put", path, f"{home.name}:work/{destination}", expected_code=None)
        assert result.returncode != 0 and "copy of a mirror" in result.stderr
    files = write_texts(tmp_path / "files", {"latest": "upload"})
    result = home.run("put", "--exclude=*/", files, f"{home.name}:work/builds", expected_code=None)
    assert result.returncode != 0 and "copy of a mirror" in result.stderr
    home.run("put", "--delete", "--exclude=/latest", source, f"{home.name}:work/builds")
    home.run("put", source, f"{home.name}:work/")
    assert read_texts(disk / "builds") == {"asset": "asset", "latest/asset": "asset"}
    # A member could aim that symlink at another's uploads.
    home.config["mirror"] = [make_mirror(disk / "alias")]
    assert "overlaps the writable share" in check_config(home)


@requires_root
@pytest.mark.parametrize("source, target", [
    ("disk/game/work", "uploads/in"), ("uploads/in", "disk/game/work"),
    ("disk/game/work", "disk/in")])
def test_mirror_may_not_share_a_subdirectory_by_a_bind_mount(home, disk, tmp_path, source, target):
    for path in ("uploads/in", "disk/in"):
        (tmp_path / path).mkdir(parents=True)
    home.config |= {"mirror": [make_mirror(disk / "game")],
                    "share": [make_share(disk if target == "disk/in" else tmp_path / "uploads")]}
    check_config(home, expected_code=0)
    with mount_directory(["mount", "--bind", tmp_path / source], tmp_path / target):
        assert "overlaps the writable share" in check_config(home)


@pytest.mark.parametrize("order", [1, -1])
def test_mirror_spares_another_that_has_moved_into_it(home, share, disk, tmp_path, order):
    write_texts(share / "game", {"asset": "asset"})
    home.config["mirror"] = [make_mirror(tmp_path / "outer"),
                             make_mirror(disk / "game", exclude=["/work"])][::order]
    home.reload()
    wait_for_current_mirrors(home)
    (disk / "game").symlink_to((disk / "game").rename(tmp_path / "outer/inner"))
    write_texts(share / "game", {"asset": "new asset"})
    wait_until(lambda: all("overlaps" in mirror["problem"]
                           for mirror in home.get_status()["mirrors"]), "both mirrors are refused")
    assert OWNER_TEXTS.items() <= read_texts(tmp_path / "outer/inner").items()


def test_parent_of_a_symlink_is_refused_as_ambiguous(home, disk, tmp_path):
    (tmp_path / "deep").symlink_to("disk/game")
    for name, expected_code in [("deep", 2), ("link", 0)]:
        path = f"{tmp_path}/{name}/../builds"
        for tables in ({"mirror": [make_mirror(path)], "policy": {}},
                       {"mirror": [], "policy": {"mirror_directory": path}}):
            home.config |= tables
            assert ("is ambiguous" in check_config(home, expected_code)) == (expected_code == 2)


@pytest.mark.parametrize("name", ["disk", "link"])
@pytest.mark.parametrize("owner", ["mirror", "writable share", "read-only share"])
def test_mirror_of_a_policy_leaves_the_owners_directories_alone(office, home, share, disk, tmp_path,
                                                                owner, name):
    write_texts(share / "game", {"asset": "asset"})
    home.config["policy"] = {"mirror_directory": str(disk)}
    if owner == "mirror":
        home.config["mirror"] = [make_mirror(tmp_path / name / "game", exclude=["/work"])]
    else:
        home.config["share"] = [make_share(tmp_path / name / "game/work",
                                           owner == "writable share")]
    home.reload()
    apply_mirror_rule(office, home, "game")
    wait_for_refusal(home)
    assert OWNER_TEXTS.items() <= read_texts(disk / "game").items()


def test_running_mirror_of_a_policy_yields_to_a_new_share(office, home, share, disk, tmp_path):
    write_texts(share / "game", {"asset": "old"})
    home.config["policy"] = {"mirror_directory": str(disk)}
    home.reload()
    apply_mirror_rule(office, home, "copy")
    wait_for_current_mirrors(home)
    home.config["share"] = [make_share(tmp_path / "link/copy")]
    home.reload()
    home.run("put", disk / "game/work", f"{home.name}:work/")
    wait_for_refusal(home)
    assert read_texts(disk / "copy") == OWNER_TEXTS | {"asset": "old"}


def test_mirror_of_a_policy_cannot_replace_the_identity(office, home, share, tmp_path):
    write_texts(share, {"key": "other"})
    (tmp_path / "link").symlink_to(home.state_directory.parent)
    home.config["policy"] = {"mirror_directory": str(tmp_path / "link")}
    home.reload()
    identity = (home.state_directory / "identity.key").read_bytes()
    apply_mirror_rule(office, home, f"{home.state_directory.name}/identity.key",
                      "london:builds/key")
    wait_for_refusal(home)
    assert (home.state_directory / "identity.key").read_bytes() == identity


def test_directory_cannot_become_the_root_of_a_share(home, share, disk):
    error = home.run("put", "--delete", disk / "game", "london:builds", expected_code=2).stderr
    assert '"london:builds/"' in error and list_paths(share) == []
    home.run("put", disk / "game/work", "london:builds/")
    home.run("put", disk / "game/work/frame", "london:builds")
    assert list_paths(share) == ["frame", "work", "work/frame"]
