"""Follows docs/quickstart.md on two hosts."""

import contextlib
import os
import re
import signal
import subprocess

from cluster import REPOSITORY, TIMEOUT, VANTAGE, run_vantage, wait_until
from emulation import requires_emulator
from hosts import create_hosts


def list_steps():
    """Returns each shell block with the machine that its section names."""
    sections = re.split(r"^## ", (REPOSITORY / "docs/quickstart.md").read_text(), flags=re.M)
    return [(section.split("\n")[0].removeprefix("On the "), block) for section in sections
            for block in re.findall(r"```sh\n(.*?)```", section, re.DOTALL)]


def kill_group(group_id):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(group_id, signal.SIGKILL)


@requires_emulator
def test_quick_start_works_as_written(tmp_path):
    outputs = []
    with create_hosts() as hosts, contextlib.ExitStack() as stack:
        for index, (machine, block) in enumerate(list_steps()):
            directory, output_path = tmp_path / machine, tmp_path / f"step-{index}.txt"
            directory.mkdir(exist_ok=True)
            if "TOKEN" in block:
                block = block.replace("TOKEN", outputs[-1].strip())
            with output_path.open("w") as output:
                shell = subprocess.Popen(
                    [*hosts[["office", "home"].index(machine)].wrapper, "bash", "-ec", block],
                    cwd=directory, env={"PATH": f"{VANTAGE.parent}:/usr/sbin:/usr/bin"},
                    stdout=output, start_new_session=True)
            stack.callback(kill_group, shell.pid)
            assert shell.wait(TIMEOUT) == 0, block + output_path.read_text()
            outputs.append(output_path.read_text())
            # A user types the next command after the daemon has started.
            if started := re.search(r"vantage run --config (\S+)", block):
                wait_until(lambda: run_vantage("status", "--config", directory / started[1],
                                               expected_code=None).returncode == 0, "it runs")
    assert "hello from london\n" in outputs
    assert "home-17 -> london" in outputs[-1]
