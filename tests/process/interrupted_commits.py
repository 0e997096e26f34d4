"""Kills an office's daemon in the commit of a `put`."""

import signal

from shares import read_texts, write_texts
from tracing import inject_fault

FILE_COUNT = 40
# Each file takes one rename into the stage, and one exchange. This call is among the exchanges.
KILLED_RENAME_NUMBER = FILE_COUNT * 3 // 2


def make_texts(version):
    """The versions "old" and "new" have equal sizes."""
    return {f"{index:02}": f"{version} {index}" for index in range(FILE_COUNT)}


def interrupt_update(office, upload, name="game"):
    """Leaves the daemon stopped, and the tree `name` with files of the versions "old" and "new"."""
    write_texts(upload.source_directory / name, make_texts("new"))
    destination = write_texts(upload.destination_directory / name, make_texts("old"))
    with inject_fault(office, f"renameat2:signal=KILL:when={KILLED_RENAME_NUMBER}"):
        assert "outcome_unknown" in upload.run_failing(name, name, options=["--retry-timeout=2"])
    office.stop(signal.SIGKILL)
    assert {text.split()[0] for text in read_texts(destination).values()} == {"old", "new"}
