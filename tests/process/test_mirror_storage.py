"""A mirror's guards hold through other offices, while it is connected, and on a new volume."""

import os
import shutil
import time

import pytest
from cluster import wait_until
from disks import mount_directory, mount_tmpfs
from shares import add_share, read_texts, requires_root, update_share, write_texts
from test_mirror_absence import reinstall_share_state, wait_for_problem
from test_mirror_order import Studio
from test_mirrors import format_hours, get_mirror, set_mirror, wait_for_state, wait_for_texts


@pytest.fixture
def studio(cluster, office, home):
    """The home has the build {"a": "1"} from london."""
    studio = Studio(cluster, office, home)
    write_texts(studio.share / "latest", {"a": "1"})
    cluster.start()
    studio.wait_for_build("1")
    return studio


def wait_for_adoption(node):
    """Waits until the replacement ID, which ends the fill record of `node`, is in its list too."""
    def has_adopted():
        [path] = node.state_directory.glob("mirror-*.filled")
        record = path.read_bytes()
        return any(record[-8:]) and record[-8:] in record[:-8]
    wait_until(has_adopted, "the mirror has adopted the new storage ID")


def reinstall_london(studio, texts):
    """Afterwards london serves only paris, and paris serves the home."""
    reinstall_share_state(studio.london)
    shutil.rmtree(studio.share / "latest")
    write_texts(studio.share / "latest", texts)
    studio.london.config["share"][0]["allow"] = ["node:paris"]
    studio.london.start()
    studio.open_paris()


@pytest.mark.parametrize("path", ["latest", ""], ids=["path", "share"])
def test_new_office_passes_on_no_deletion_of_a_reinstalled_origin(studio, path):
    reinstall_london(studio, {"new": "1"})
    studio.mirror_at_paris(path)
    studio.expect_refusal("1", "new storage")
    set_mirror(studio.home, studio.copy, "any:builds/latest", delete=True, allow_empty_source=True)
    wait_for_texts(studio.copy, {"new": "1"})


def test_files_that_an_office_keeps_do_not_verify_a_reinstalled_origin(studio):
    set_mirror(studio.paris, studio.paris_share / "latest", "london:builds/latest")
    studio.wait_for_build("1", studio.paris)
    reinstall_london(studio, {"new": "1"})
    texts = {"a": "1", "new": "1"}
    wait_for_texts(studio.copy, texts)
    wait_for_state(studio.home, "current")
    update_share(studio.london, allow=["*"])
    update_share(studio.paris, allow=["node:other"])
    wait_until(lambda: "new storage" in get_mirror(studio.home)["problem"]
               or read_texts(studio.copy) != texts, "the mirror has tried london")
    assert read_texts(studio.copy) == texts


@pytest.mark.parametrize("texts", [{"a": "1"}, {"a": "1", "new": "1"}], ids=["equal", "extended"])
def test_office_passes_on_the_deletions_of_a_restored_origin(studio, texts):
    studio.mirror_at_paris()
    studio.wait_for_build("1", studio.paris)
    studio.fail_over()
    wait_until(lambda: get_mirror(studio.home)["node"] == "paris", "the mirror follows paris")
    wait_for_state(studio.home, "current")
    reinstall_london(studio, texts)
    wait_for_adoption(studio.home)
    write_texts(studio.share / "latest", {"b": "1"})
    (studio.share / "latest/a").unlink()
    wait_for_texts(studio.copy, read_texts(studio.share / "latest"))


def test_mirror_leaves_a_reinstalled_origin_for_an_office_with_a_later_build(studio):
    reinstall_share_state(studio.london)
    (studio.share / "latest/a").unlink()
    write_texts(studio.share / "latest", {"new": "1"})
    studio.london.start()
    studio.expect_refusal("1", "new storage")
    write_texts(studio.paris_share / "latest", {"a": "2"})
    studio.open_paris()
    studio.wait_for_build("2")


@pytest.mark.parametrize("obstacle", ["outside_hours", "missing_source"])
def test_connected_mirror_marks_its_emptied_copy(home, share, upload, obstacle):
    write_texts(share / "latest", {"a": "1"})
    copy = set_mirror(home, write_texts(upload.source, {"scene": "1"}) / "assets")
    wait_for_state(home, "current")
    upload.run()
    if obstacle == "outside_hours":
        set_mirror(home, copy, hours=format_hours(2, 3))
        write_texts(share / "latest", {"b": "1"})
        wait_for_state(home, "outside_hours")
    else:
        (share / "latest").rename(share / "moved")
        wait_for_state(home, "failed")
    (copy / "a").unlink()
    wait_until(lambda: any(copy.iterdir()), "the copy is marked")
    assert "is incomplete" in upload.run_failing(options=["--delete"])
    assert read_texts(upload.destination) == {"assets/a": "1", "scene": "1"}


def fill_copy_in_upload(home, share, upload, texts, path=None):
    """Returns the copy, which has been uploaded, and which its mirror cannot fill again."""
    write_texts(share / "latest", texts)
    copy = write_texts(upload.source, {"scene": "1"}) / "assets"
    set_mirror(home, path or copy)
    wait_for_state(home, "current")
    upload.run()
    set_mirror(home, path or copy, hours=format_hours(2, 3))
    wait_for_state(home, "current")
    return copy


@pytest.mark.parametrize("loss", ["emptied", "only_dotfiles", "removed", "removed_while_off"])
def test_put_refuses_a_copy_that_has_just_been_emptied(home, share, upload, loss):
    texts = {"a": "1", ".config": "1"} if loss == "only_dotfiles" else {"a": "1"}
    copy = fill_copy_in_upload(home, share, upload, texts)
    expected = read_texts(upload.destination)
    if loss == "removed_while_off":
        home.stop()
    (copy / "a").unlink()
    if loss.startswith("removed"):
        copy.rmdir()
    if loss == "removed_while_off":
        home.start()
    write_texts(upload.source, {"scene": "2"})
    assert "is incomplete" in upload.run_failing(options=["--delete"])
    assert read_texts(upload.destination) == expected
    upload.run(options=["--delete", "--exclude", "assets"])
    assert read_texts(upload.destination) == expected | {"scene": "2"}


def test_put_finds_an_emptied_copy_that_is_configured_through_a_symlink(home, share, upload,
                                                                        tmp_path):
    (tmp_path / "link").symlink_to(upload.source)
    copy = fill_copy_in_upload(home, share, upload, {"a": "1"}, tmp_path / "link/assets")
    (copy / "a").unlink()
    assert "is incomplete" in upload.run_failing(options=["--delete"])


@pytest.mark.parametrize("is_relative", [False, True], ids=["absolute", "relative"])
def test_put_refuses_a_removed_copy_whose_path_is_a_symlink(home, share, upload, tmp_path,
                                                            is_relative):
    target = upload.source / "assets"
    target.mkdir(parents=True)
    (tmp_path / "link").symlink_to(os.path.relpath(target, tmp_path) if is_relative else target)
    copy = fill_copy_in_upload(home, share, upload, {"a": "1"}, tmp_path / "link")
    shutil.rmtree(copy)
    # The daemon resolves the path again at each review of its copy, which is every 5 s.
    time.sleep(7)
    assert "is incomplete" in upload.run_failing(options=["--delete"])
    assert "assets/a" in read_texts(upload.destination)


@requires_root
def test_put_refuses_a_new_empty_disk_in_a_copy(home, share, upload):
    copy = fill_copy_in_upload(home, share, upload, {"a": "1", "data/b": "1"})
    with mount_tmpfs(copy / "data", "1M"):
        assert "is incomplete" in upload.run_failing(options=["--delete"])
    upload.run(options=["--delete"])


@pytest.mark.parametrize("texts", [{}, {".config": "1"}], ids=["empty", "only_dotfiles"])
def test_put_sends_a_copy_that_is_as_empty_as_its_source(home, share, upload, texts):
    (share / "latest").mkdir()
    fill_copy_in_upload(home, share, upload, texts)
    upload.run(options=["--delete"])


def test_copy_that_has_only_its_dotfiles_left_is_not_offered(cluster, office, home, tmp_path):
    write_texts(add_share(office, tmp_path / "share"), {"latest/a": "1", "latest/.config": "1"})
    offered = add_share(home, tmp_path / "offered", allow=["*"], allow_write=[])
    copy = set_mirror(home, offered / "game")
    cluster.start()
    wait_for_state(home, "current")
    set_mirror(home, copy, hours=format_hours(2, 3))
    (copy / "a").unlink()
    arguments = ["get", "--dry-run", f"{home.name}:builds/game", tmp_path / "read"]
    stderr = office.run(*arguments, "--retry-timeout", "1", expected_code=1).stderr
    assert "is incomplete" in stderr or "another transfer is writing" in stderr
    set_mirror(home, copy)
    wait_for_state(home, "current")
    office.run(*arguments)


@requires_root
def test_mirror_refills_a_new_volume_but_not_one_without_its_disk(cluster, office, home, tmp_path):
    write_texts(add_share(office, tmp_path / "share"), {"latest/a": "1"})
    volume = set_mirror(home, add_share(home, tmp_path / "volume", allow=["*"], allow_write=[]))
    office.start()
    with mount_tmpfs(tmp_path / "disk", "1M") as disk:
        for name in ("first", "second"):
            (disk / name).mkdir()
            with mount_directory(["mount", "--bind", disk / name], volume):
                home.start()
                wait_for_state(home, "current")
                office.run("get", f"{home.name}:builds", tmp_path / name)
                home.stop()
            assert read_texts(disk / name) == {"a": "1"}
    with mount_directory(["mount", "--bind", disk], volume):
        home.start()
        wait_for_problem(home, "is not mounted")
        assert not list(volume.iterdir())
