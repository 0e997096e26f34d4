"""The checker of releases accepts a correct history, and finds planted faults."""

import dataclasses

import pytest
from fault_injection.commands.history import Kind, Operation
from fault_injection.releases.checker import check_history
from fault_injection.releases.workload import ANYCAST_SOURCE, SOURCE


def make_get(start_time, end_time, content="", target=SOURCE, **fields):
    return Operation(Kind.GET, start_time, end_time, bool(content), "home", target, content,
                     version=content.upper(), **fields)


CORRECT_HISTORY = {
    "first build": Operation(Kind.WRITE_SOURCE, 0, 1, target=SOURCE, content="a"),
    "second build": Operation(Kind.WRITE_SOURCE, 4, 5, target=SOURCE, content="b"),
    "early get": make_get(2, 3, "a"),
    "late get": make_get(6, 7, "b"),
    "get from an office that lags": make_get(8, 9, "a", ANYCAST_SOURCE),
    "killed get": make_get(8, 9, error="killed", message="killed"),
    "fault": Operation(Kind.FAULT, 20, 30, node="london"),
    "get during it": make_get(21, 25),
    "first read": Operation(Kind.READ_MIRROR, 2, 2, node="home", version="9"),
    "second read": Operation(Kind.READ_MIRROR, 8, 8, node="home", version="10"),
    "recover": Operation(Kind.RECOVER, 40, 41),
}


def test_correct_history_passes():
    assert check_history(list(CORRECT_HISTORY.values())) == []


@pytest.mark.parametrize("name, changes, expected_property", [
    ("late get", {"content": "mixture"}, "one_version"),
    ("get from an office that lags", {"content": "mixture", "version": "M"}, "one_version"),
    ("late get", {"content": "a", "version": "A"}, "current_version"),
    ("late get", {"version": "A"}, "version_digest"),
    ("second read", {"version": "8"}, "mirror_order"),
    pytest.param("fault", {"node": "peer"}, "availability", id="fault of a peer"),
    pytest.param("get during it", {"start_time": 10}, "availability", id="no resumption"),
    pytest.param("get during it", {"message": "killed"}, "availability", id="hang"),
    ("recover", {"succeeded": False}, "recovery")])
def test_planted_fault_is_found(name, changes, expected_property):
    history = CORRECT_HISTORY | {name: dataclasses.replace(CORRECT_HISTORY[name], **changes)}
    violations = check_history(list(history.values()))
    assert {violation.property_name for violation in violations} == {expected_property}
