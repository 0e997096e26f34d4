"""Times repeated exchanges of a client, one at a time."""

import random
import time
from collections.abc import Callable

from bench.session.testbed import WARMUP_S


def time_exchanges(run_exchange: Callable[[], None], run_time_s: float,
                   max_pause_s: float = 0.1) -> list[float]:
    """Return the duration of each call of `run_exchange` that starts after WARMUP_S."""
    generator = random.Random(1)
    origin = time.monotonic()
    durations = []
    while (start_time := time.monotonic()) < origin + run_time_s:
        run_exchange()
        if start_time >= origin + WARMUP_S:
            durations.append(time.monotonic() - start_time)
        time.sleep(generator.uniform(max_pause_s / 5, max_pause_s))
    return durations
