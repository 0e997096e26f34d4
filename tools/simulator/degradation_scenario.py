"""Generates meshes whose paths degrade and recover under open sessions."""

import math
import random
from dataclasses import dataclass
from typing import Any

from simulator.check_recovery import format_table

Table = dict[str, Any]

# "congest" narrows and lengthens a path, and raises its loss.
CHANGES = ("narrow", "lengthen", "police", "congest")
DEGRADATION_S = 12
RECOVERY_S = 27
# Start and stop in seconds, by label. A transition includes the requests in flight at its change.
PHASES = {
    "before": (6, DEGRADATION_S - 1),
    "degrading": (DEGRADATION_S - 1, DEGRADATION_S + 3),
    "degraded": (DEGRADATION_S + 3, RECOVERY_S - 1),
    "recovering": (RECOVERY_S - 1, RECOVERY_S + 3),
    "recovered": (RECOVERY_S + 3, RECOVERY_S + 11),
}
RESPONSE_MBIT = 0.08
MAX_REQUESTS_PER_S = 200


@dataclass(frozen=True)
class Case:
    seed: int
    change: str
    home_count: int
    # The best route has a relay from the start, and the path to that relay is what degrades.
    is_relayed: bool
    settle_s: float
    nodes: list[Table]
    paths: list[Table]
    # The keys of the set_path events.
    degradations: list[Table]
    recoveries: list[Table]
    request_rate: float  # Per second and home.
    bulk: list[Table]

    def format_description(self) -> str:
        return (f"{self.change} homes={self.home_count} paths={len(self.degradations)}"
                + " relayed" * self.is_relayed)


class CaseGenerator:
    def __init__(self, seed: int) -> None:
        self._seed = seed
        self._random = random.Random(f"degradation-{seed}")
        self._nodes: list[Table] = []
        self._paths: dict[tuple[str, str], Table] = {}

    def _draw(self, low: float, high: float) -> float:
        """Returns a log-uniform value."""
        return round(math.exp(self._random.uniform(math.log(low), math.log(high))), 2)

    def _add_office(self, name: str, site: str, rate_mbit: float) -> None:
        self._nodes.append({"name": name, "role": "office", "site": site, "up_mbit": rate_mbit,
                            "down_mbit": rate_mbit, "buffer_ms": self._draw(30, 300)})

    def _add_home(self, name: str, site: str, up_mbit: float, nat: str) -> float:
        """Returns the rate of the downlink in Mbit/s."""
        down_mbit = self._draw(max(20, up_mbit), 200)
        self._nodes.append({
            "name": name, "role": "home", "site": site, "nat": nat, "up_mbit": up_mbit,
            "down_mbit": down_mbit, "buffer_ms": self._draw(30, 800),
            "access_delay_ms": self._draw(1, 6 if site == "region" else 2)})
        return down_mbit

    def _add_path(self, first: str, second: str, rtt_ms: float) -> None:
        self._paths[first, second] = {"between": [first, second], "rtt_ms": round(rtt_ms, 1),
                                      "loss_percent": self._draw(0.5, 1.5)}

    def _add_gateway(self, site: str, studio_rtts_ms: dict[str, float], stretch: float) -> float:
        """Adds relays whose route has `stretch` times each RTT. Returns their Mbit/s in total."""
        rates_mbit = [self._draw(20, 150) for _ in range(self._random.randint(1, 5))]
        for index, rate_mbit in enumerate(rates_mbit):
            if index == 0 and self._random.random() < 0.3:
                self._add_office(f"relay-{site}-{index}", site, rate_mbit)
            else:
                self._add_home(f"relay-{site}-{index}", site, rate_mbit, "none")
        first_hop_ms = stretch * min(studio_rtts_ms.values()) * self._random.uniform(0.3, 0.7)
        self._add_path("region", site, first_hop_ms)
        for studio, rtt_ms in studio_rtts_ms.items():
            self._add_path(site, studio, stretch * rtt_ms - first_hop_ms)
        return sum(rates_mbit)

    def _draw_degradation(self, change: str, path: Table, rate_mbit: float) -> Table:
        fields: Table = {"between": path["between"]}
        if change in ("lengthen", "congest"):
            fields["rtt_ms"] = round(path["rtt_ms"] + self._draw(40, 200), 1)
        if change in ("narrow", "congest"):
            fields |= {"rate_mbit": rate_mbit, "buffer_ms": self._draw(20, 500)}
        if change == "police":
            fields |= {"rate_mbit": rate_mbit, "buffer_ms": 0, "burst_kb": self._draw(15, 500)}
        if change == "congest":
            fields["loss_percent"] = self._draw(1.5, 5)
        return fields

    def _draw_bulk(self, home_count: int) -> list[Table]:
        traffic = {"from": "home-*", "to": "office-*", "zipf": 1, "start_s": [0, 3]}
        tables = [traffic | {"fraction": self._draw(0.15, 0.6),
                             "streams": self._random.randint(1, 3) if home_count == 1 else 1}]
        if self._random.random() < 0.25:
            tables.append(traffic | {"fraction": 0.1, "direction": "push"})
        return tables

    def generate(self) -> Case:
        change = self._random.choice(CHANGES)
        home_count = 1 if self._random.random() < 0.35 else round(self._draw(4, 60))
        is_relayed = self._random.random() < 0.2
        base_rtt_ms = self._draw(30, 120)
        rtts_ms = {f"studio-{index}": base_rtt_ms * self._draw(1, 1.4)
                   for index in range(self._random.randint(1, 3))}
        office_mbit = self._draw(60, 200)
        for index, studio in enumerate(rtts_ms):
            self._add_office(f"office-{index}", studio, office_mbit)
            self._add_path("region", studio, rtts_ms[studio] * (2.5 if is_relayed else 1))
        nats = ("none", "port-restricted", "port-restricted", "symmetric")
        home_mbit = min(
            self._add_home(f"home-{index}", "region", self._draw(5, 40), self._random.choice(nats))
            for index in range(home_count))
        relay_mbit = self._add_gateway("gateway", rtts_ms, self._draw(1.05, 1.3))
        if is_relayed:
            self._add_gateway("shortcut", rtts_ms, 0.9)
            degraded_paths = [self._paths["region", "shortcut"]]
        else:
            degraded_paths = [self._paths["region", studio] for index, studio in enumerate(rtts_ms)
                              if index == 0 or self._random.random() < 0.7]
        # The requests always fit the routes that stay good.
        demand_mbit = min(self._draw(0.05, 0.2) * min(relay_mbit, office_mbit),
                          0.1 * home_mbit * home_count, MAX_REQUESTS_PER_S * RESPONSE_MBIT)
        narrow_mbit = round(max(2, demand_mbit * self._draw(0.3, 3)), 1)
        return Case(
            seed=self._seed, change=change, home_count=home_count, is_relayed=is_relayed,
            settle_s=self._draw(10, 25), nodes=self._nodes,
            paths=[{"between": ["*", "*"], "rtt_ms": base_rtt_ms, "loss_percent": 0.5},
                   *self._paths.values()],
            degradations=[self._draw_degradation(change, path, narrow_mbit)
                          for path in degraded_paths],
            recoveries=[path | {"unlimited": True} for path in degraded_paths],
            request_rate=round(demand_mbit / RESPONSE_MBIT / home_count, 3),
            bulk=self._draw_bulk(home_count))


def generate_case(seed: int) -> Case:
    return CaseGenerator(seed).generate()


def format_scenario(case: Case, is_static: bool) -> str:
    """With `is_static`, the paths degrade as the nodes start."""
    lookup = {"to": "office-*", "zipf": 1, "request_bytes": 200, "response_bytes": 10_000}
    tables = [("node", node) for node in case.nodes] + [("path", path) for path in case.paths]
    for label, (start_s, stop_s) in PHASES.items():
        tables.append(("interactive", lookup | {
            "label": label, "from": "home-*", "rate_per_s": case.request_rate,
            "start_s": 0 if label == "before" else start_s, "stop_s": stop_s}))
    tables.append(("interactive", lookup | {"label": "bystander", "from": "relay-gateway-*",
                                            "rate_per_s": 3}))
    tables += [("bulk", table) for table in case.bulk]
    degradation_s = round(0.001 - case.settle_s, 3) if is_static else DEGRADATION_S
    for time_s, events in [(degradation_s, case.degradations), (RECOVERY_S, case.recoveries)]:
        tables += [("event", {"at_s": time_s, "action": "set_path"} | event) for event in events]
    return (f'name = "degradation-{case.seed}"\ndescription = "{case.format_description()}"\n'
            f"seed = {case.seed}\nsettle_s = {case.settle_s}\nwarmup_s = {PHASES['before'][0]}\n"
            f"duration_s = {PHASES['recovered'][1]}\n"
            + "".join("\n" + format_table(kind, fields) for kind, fields in tables))
