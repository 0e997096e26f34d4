"""The partial data of earlier releases is reused, and their incomplete markers still count."""

import os
import tarfile

import pytest
from cluster import REPOSITORY
from shares import list_files, read_texts, write_texts

# tests/fixtures/generate_partial_transfers.py describes them. Those of 0.1.0 and 0.2.0 have only
# "game" and "asset".
PARTIAL_TRANSFERS = "tests/fixtures/partial-transfers-{}.tar.xz"
RELEASES = ["0.1.0", "0.2.0", "0.2.1"]
ASSET = b"".join(b"%08d" % index * 500 for index in range(750))


def extract_partial_transfers(release, directory):
    with tarfile.open(REPOSITORY / PARTIAL_TRANSFERS.format(release)) as archive:
        archive.extractall(directory)


@pytest.mark.parametrize("release", RELEASES)
def test_partial_data_is_reused_and_then_deleted(transfer, release):
    (transfer.source / "data").mkdir(parents=True)
    (transfer.source / "data/asset").write_bytes(ASSET)
    extract_partial_transfers(release, transfer.destination_directory)
    sources = {"game": "game", "asset": "game/data/asset"}
    for name, source in (sources | {"update": "game"} if release == "0.2.1" else sources).items():
        assert transfer.run(source, f"{name}/{name}")["transferred_bytes"] < 1_300_000
        assert [path.read_bytes() == ASSET
                for path in list_files(transfer.destination_directory / name)] == [True]


@pytest.mark.parametrize("release", RELEASES)
def test_interrupted_new_tree_is_no_source(transfer, release):
    extract_partial_transfers(release, transfer.source_directory)
    for path in ("game", "game/game", "game/game/data"):
        assert "is incomplete" in transfer.run_failing(path)
    assert read_texts(transfer.destination_directory) == {}
    assert transfer.run("asset")["file_count"] == 0


def test_tree_whose_update_was_only_staged_is_a_source(transfer):
    extract_partial_transfers("0.2.1", transfer.source_directory)
    transfer.run("update/update")
    assert read_texts(transfer.destination) == {"data/asset": "old"}


def test_tree_with_a_failed_entry_is_incomplete_until_its_changes_are_replaced(upload, download):
    extract_partial_transfers("0.2.1", upload.destination_directory)
    write_texts(upload.source, {"note": "note"})
    upload.run("game", "failed")
    for path in ("failed", "failed/data"):
        assert "is incomplete" in download.run_failing(path)
    assert download.run("failed/docs", "docs")["file_count"] == 1
    write_texts(upload.source, {"data/asset": "newer", "data/engine": "newer"})
    upload.run("game", "failed")
    assert download.run("failed")["file_count"] == 4
    assert sorted(os.listdir(upload.destination_directory / "failed")) == ["data", "docs", "note"]
