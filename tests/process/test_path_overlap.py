"""Mirrors, writable shares and `state_dir` stay apart, however their paths are spelled."""

import pytest
from cluster import wait_until
from policies import apply_policy, get_policy_state, wait_for_policy
from shares import list_paths, read_texts, write_texts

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
    wait_until(is_refused, "the policy's mirror is refused")


@pytest.fixture
def disk(tmp_path):
    """A directory that the symlink "link" beside it leads to."""
    (tmp_path / "link").symlink_to("disk")
    return write_texts(tmp_path / "disk/game", OWNER_TEXTS).parent


@pytest.mark.parametrize("share_path", ["disk", "disk/game", "disk/game/work", "link",
                                        "link/game/work"])
def test_mirror_may_overlap_only_a_read_only_share(home, disk, tmp_path, share_path):
    home.config["mirror"] = [make_mirror(disk / "game")]
    home.config["share"] = [make_share(tmp_path / share_path)]
    assert 'overlaps the writable share "work"' in check_config(home)
    home.config["share"] = [make_share(tmp_path / share_path, is_writable=False)]
    check_config(home, expected_code=0)


@pytest.mark.parametrize("path", ["link", "link/game", "link/game/missing"])
def test_mirrors_may_not_overlap_through_a_symlink(home, disk, tmp_path, path):
    home.config["mirror"] = [make_mirror(disk / "game"), make_mirror(tmp_path / path)]
    assert "overlaps the mirror" in check_config(home)


def test_neither_mirror_nor_writable_share_may_be_inside_the_state_directory(home, tmp_path):
    (tmp_path / "link").symlink_to(home.state_directory)
    home.config["mirror"] = [make_mirror(tmp_path / "link/identity.key")]
    assert "overlaps state_dir" in check_config(home)
    home.config |= {"mirror": [], "share": [make_share(tmp_path / "link/share-mounts")]}
    assert "inside state_dir" in check_config(home)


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
    wait_until(lambda: home.get_status()["mirrors"][0]["state"] == "current", "it is current")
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
