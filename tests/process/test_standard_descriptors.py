"""Commands whose stdout or stderr cannot be written."""

import os
import pty
import signal
import subprocess

import pytest
from cluster import TIMEOUT, VANTAGE


@pytest.fixture(params=["full", "broken_pipe", "size_limit", "closed"])
def run_with_unwritable(request, tmp_path):
    """Runs `vantage` with one unwritable descriptor, and returns its exit code."""
    def run(descriptor, *arguments):
        script = {"full": 'exec "$@" {}>/dev/full', "broken_pipe": 'exec "$@" {}>&0',
                  "size_limit": 'ulimit -f 0; exec "$@" {}>output',
                  "closed": 'exec "$@" {}>&-'}[request.param].format(descriptor)
        reader, writer = os.pipe()
        os.close(reader)
        with open(writer, "wb") as broken_pipe:
            return subprocess.run(["sh", "-c", script, "sh", VANTAGE, *arguments], cwd=tmp_path,
                                  stdin=broken_pipe, timeout=TIMEOUT).returncode
    return run


def test_unwritable_stderr_changes_no_exit_code(run_with_unwritable, office):
    office.write_config()
    assert run_with_unwritable(2, "status", "--config", office.config_path) == 1
    assert run_with_unwritable(2, "status", "--config", "missing.toml") == 2
    assert run_with_unwritable(2, "--unknown") == 2
    assert run_with_unwritable(2) == 2


def test_unwritable_stdout_fails_help_and_version(run_with_unwritable):
    for arguments in (["--help"], ["--version"], ["get", "--help"]):
        assert run_with_unwritable(1, *arguments) == 1


def test_transfer_outlives_the_terminal_of_its_progress_bar(office, home, share, tmp_path):
    (share / "build").write_bytes(b"content")
    office.send_signal(signal.SIGSTOP)
    master, terminal = pty.openpty()
    with subprocess.Popen([VANTAGE, "get", "london:builds/build", tmp_path / "copy", "--config",
                           home.config_path], stderr=terminal) as process:
        os.close(terminal)
        assert os.read(master, 1)
        os.close(master)
        office.send_signal(signal.SIGCONT)
        assert process.wait(TIMEOUT) == 0
    assert (tmp_path / "copy").read_bytes() == b"content"
