"""What the command-line entry points share."""

import resource
import signal
import sys
from collections.abc import Callable
from typing import NoReturn

from bench.programs import BenchError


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
