"""Partial transfers that versions 0.1.0 and 0.2.0 left are resumed."""

import tarfile

import pytest
from cluster import REPOSITORY

# The destinations of two `vantage get` commands of a version, for "game" and for
# "game/data/asset", which were killed after 2 MB.
PARTIAL_TRANSFERS = "tests/fixtures/partial-transfers-{}.tar.xz"
ASSET = b"".join(b"%08d" % index * 500 for index in range(750))


@pytest.mark.parametrize("source, destination", [("game", "game"), ("game/data/asset", "asset")])
@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_partial_transfer_of_an_earlier_version_is_resumed(transfer, version, source, destination):
    (transfer.source / "data").mkdir(parents=True)
    (transfer.source / "data/asset").write_bytes(ASSET)
    with tarfile.open(REPOSITORY / PARTIAL_TRANSFERS.format(version)) as archive:
        archive.extractall(transfer.destination_directory)
    assert transfer.run(source, f"{destination}/{destination}")["transferred_bytes"] < 1_300_000
    assert [path.read_bytes() == ASSET for path in
            (transfer.destination_directory / destination).rglob("*") if path.is_file()] == [True]
