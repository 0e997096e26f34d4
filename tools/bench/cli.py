"""What the command-line entry points share."""

import resource
import signal
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from bench.programs import BenchError


def retain_logs(temporary_directory: str) -> None:
    """Move a failed run's directory to a name that its cleanup does not delete, and print that."""
    destination = tempfile.mkdtemp(prefix="vantage-bench-failure-")
    print(f"logs: {Path(temporary_directory).rename(destination)}", file=sys.stderr)


def run_main(main: Callable[[], int]) -> NoReturn:
    """Exit with the status of `main`. A signal unwinds it, so that every child process ends."""
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    try:
        sys.exit(main())
    except (BenchError, OSError) as error:
        sys.exit(f"error: {error}")
