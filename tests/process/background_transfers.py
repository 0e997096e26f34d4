"""Runs transfers beside a test."""

import contextlib
import subprocess

from cluster import VANTAGE, wait_until
from shares import list_files


@contextlib.contextmanager
def start_commands(node, argument_lists):
    """Yields a process for each list, whose stdout is a pipe. Kills them when the block ends."""
    with contextlib.ExitStack() as stack:
        processes = []
        for arguments in argument_lists:
            processes.append(stack.enter_context(subprocess.Popen(
                [VANTAGE, *arguments, "--quiet", "--config", node.config_path],
                stdout=subprocess.PIPE)))
            stack.callback(processes[-1].kill)
        yield processes


def wait_for_success(process, timeout_s):
    """Returns whether `process` exits with 0 within `timeout_s`."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        return process.wait(timeout_s) == 0
    return False


def wait_until_serving(node):
    wait_until(lambda: node.get_status()["peer_distribution"]["version_count"],
               f"{node.name} serves its copy")


def count_started_files(directory):
    """Returns the number of files below `directory`, partial ones too, that have over 50 KB."""
    with contextlib.suppress(FileNotFoundError):
        return sum(path.stat().st_size > 50_000 for path in list_files(directory))
    return 0
