"""Partial transfers that version 0.1.0 left are resumed."""

import tarfile

import pytest
from cluster import REPOSITORY

# The destinations of two `vantage get` commands of 0.1.0, for "game" and for "game/data/asset",
# which were killed after 2 MB.
PARTIAL_TRANSFERS = REPOSITORY / "tests/fixtures/partial-transfers-0.1.0.tar.xz"
ASSET = b"".join(b"%08d" % index * 500 for index in range(750))


@pytest.mark.parametrize("source, destination", [("game", "game"), ("game/data/asset", "asset")])
def test_partial_transfer_of_version_0_1_0_is_resumed(transfer, source, destination):
    (transfer.source / "data").mkdir(parents=True)
    (transfer.source / "data/asset").write_bytes(ASSET)
    with tarfile.open(PARTIAL_TRANSFERS) as archive:
        archive.extractall(transfer.destination_directory)
    assert transfer.run(source, f"{destination}/{destination}")["transferred_bytes"] < 1_300_000
    assert [path.read_bytes() == ASSET for path in
            (transfer.destination_directory / destination).rglob("*") if path.is_file()] == [True]
