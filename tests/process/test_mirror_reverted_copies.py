"""An office offers no copy to mirrors that lacks a part of its last update."""

import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from cluster import wait_until
from shares import read_texts, update_share, write_random_file, write_texts
from test_mirror_order import Studio
from test_mirror_updates import wait_for_running_update
from test_mirrors import get_mirror, publish_build, set_mirror, wait_for_state, wait_for_texts

OLD_TEXTS = {"a": "1", "d/b": "1"}
NEW_TEXTS = {"changed": {"a": "2", "d/b": "1"}, "added": OLD_TEXTS | {"d/c": "2"},
             "deleted": {"a": "1"}}


@pytest.fixture
def studio(cluster, office, home) -> Studio:
    """The home can use only paris."""
    studio = Studio(cluster, office, home)
    studio.paris.config["share"][0]["allow"] = ["*"]
    studio.london.config["share"][0]["allow"] = ["node:paris"]
    return studio


def restore_in_place(backup: Path, directory: Path) -> None:
    """Keeps each directory of `directory`, as `rsync -a --delete` does."""
    for path in [path for path in directory.rglob("*") if path.is_symlink() or path.is_file()]:
        path.unlink()
    subprocess.run(["cp", "-aT", backup, directory], check=True)


@pytest.mark.parametrize("change, copy_path, share_path, source_path, is_running", [
    ("changed", "", "", "latest", False),
    ("changed", "latest", "", "latest", True),
    ("added", "latest", "", "latest", False),
    ("deleted", "latest", "", "latest", False),
    ("changed", "latest", "", "", False),
    ("added", "latest", "latest/d", "", False)],
    ids=["symlink", "running", "added", "deleted", "above_copy", "share_in_copy"])
def test_mirror_waits_until_a_restored_copy_is_repaired(studio, tmp_path, change, copy_path,
                                                        share_path, source_path, is_running):
    def select_texts(texts: dict[str, str]) -> dict[str, str]:
        prefix = str(Path("/", share_path, source_path, "_"))[:-1]
        return {f"/latest/{path}".removeprefix(prefix): text for path, text in texts.items()
                if f"/latest/{path}".startswith(prefix)}

    studio.mirror_at_paris(copy_path)
    (studio.paris_share / share_path).mkdir(parents=True, exist_ok=True)
    studio.paris.config["share"][0]["path"] = str(studio.paris_share / share_path)
    set_mirror(studio.home, studio.copy, f"paris:builds/{source_path}", delete=True)
    publish_build(studio.share, "1", OLD_TEXTS)
    studio.cluster.start()
    wait_for_texts(studio.copy, select_texts(OLD_TEXTS))
    subprocess.run(["cp", "-a", studio.paris_share, tmp_path / "backup"], check=True)
    texts = select_texts(publish_build(studio.share, "2", NEW_TEXTS[change]))
    wait_for_texts(studio.copy, texts)
    wait_for_state(studio.paris, "current")
    update_share(studio.london, allow=["node:other"])
    if not is_running:
        studio.paris.stop()
    restore_in_place(tmp_path / "backup", studio.paris_share)
    if is_running:
        # The repair of this edit asks paris for whatever it has.
        texts = read_texts(write_texts(studio.copy, {"stray": "1"}))
    else:
        studio.paris.start()
    wait_until(lambda: "restored or edited" in get_mirror(studio.home)["problem"]
               or read_texts(studio.copy) != texts, "the mirror has tried paris")
    assert read_texts(studio.copy) == texts
    update_share(studio.london, allow=["node:paris"])
    wait_for_texts(studio.copy, select_texts(publish_build(studio.share, "3", {"d/b": "3"})))


@pytest.mark.parametrize("path", ["latest", ""], ids=["path", "share"])
@pytest.mark.parametrize("has_table", [True, False], ids=["table", "no_table"])
def test_copy_with_a_new_file_is_offered_without_its_source(studio, path, has_table):
    studio.mirror_at_paris(path, exclude=["*.log"])
    set_mirror(studio.home, studio.copy, "paris:builds/latest", delete=True, exclude=["d/"])
    publish_build(studio.share, "1", OLD_TEXTS | {"run.log": "1"})
    studio.cluster.start()
    studio.wait_for_build("1")
    wait_for_state(studio.paris, "current")
    for node in (studio.home, studio.london, studio.paris):
        node.stop()
    shutil.rmtree(studio.copy)
    write_texts(studio.paris_share / "latest", {"notes": "1"})
    if not has_table:
        next(studio.paris.state_directory.glob("mirror-*.entries")).unlink()
    studio.paris.start()
    studio.home.start()
    wait_for_texts(studio.copy, {"a": "1", "notes": "1"})


def test_copy_that_is_restored_during_an_update_is_not_published(studio, tmp_path):
    studio.mirror_at_paris(max_rate_mbit=1)
    set_mirror(studio.home, studio.copy, "paris:builds", delete=True)
    studio.publish("1")
    studio.cluster.start()
    wait_for_texts(studio.copy, {"latest/a": "1"})
    subprocess.run(["cp", "-a", studio.paris_share, tmp_path / "backup"], check=True)
    studio.publish("2")
    wait_for_texts(studio.copy, {"latest/a": "2"})
    write_random_file(write_texts(studio.share / "3", {"a": "3"}) / "large", 20 << 20)
    studio.publish("3")
    wait_for_running_update(studio.paris)
    for node in (studio.paris, studio.london):
        node.stop(signal.SIGKILL)
    subprocess.run(["cp", "-aT", tmp_path / "backup", studio.paris_share], check=True)
    studio.paris.start()
    wait_until(lambda: "paris lags" in get_mirror(studio.home)["problem"]
               or read_texts(studio.copy) != {"latest/a": "2"}, "the mirror has tried paris")
    assert read_texts(studio.copy) == {"latest/a": "2"}
