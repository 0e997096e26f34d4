"""The checker of transfers and membership accepts correct histories, and finds planted faults."""

import dataclasses

import pytest
from fault_injection.commands.checker import check_history
from fault_injection.commands.history import Kind, Operation

CORRECT_HISTORY = {
    "first build": Operation(Kind.WRITE_SOURCE, 0, 1, target="latest", content="a"),
    "second build": Operation(Kind.WRITE_SOURCE, 4, 5, target="latest", content="b"),
    "early get": Operation(Kind.GET, 2, 3, target="latest", content="a"),
    "overlapping get": Operation(Kind.GET, 3, 9, target="latest", content="a"),
    "late get": Operation(Kind.GET, 6, 7, target="latest", content="b"),
    "failed get": Operation(Kind.GET, 6, 7, False, target="latest", content="mixture"),

    "slow put": Operation(Kind.PUT, 0, 9, target="upload", content="a"),
    "slow put on disk": Operation(Kind.READ_SHARE, 1, 2, target="upload", content="a"),
    "fast put": Operation(Kind.PUT, 3, 4, target="upload", content="b"),
    "get after both": Operation(Kind.GET, 10, 11, target="upload", content="b"),
    "failed put": Operation(Kind.PUT, 5, 6, False, target="upload", content="c"),
    "failed put on disk": Operation(Kind.READ_SHARE, 12, 13, target="upload", content="c"),

    "issue": Operation(Kind.ISSUE, 0, 0, member="farm"),
    "invite": Operation(Kind.INVITE, 0, 1, token="t", use_count=2),
    "join": Operation(Kind.JOIN, 2, 3, member="ann", identity="1", token="t"),
    "second join": Operation(Kind.JOIN, 2, 3, member="bob", identity="2", token="t"),
    "third join": Operation(Kind.JOIN, 3, 4, False, member="eve", identity="3", token="t"),
    "revoke": Operation(Kind.REVOKE, 5, 7, member="ann"),
    "overlapping access": Operation(Kind.ACCESS, 6, 8, member="ann", identity="1"),
    "refused access": Operation(Kind.ACCESS, 8, 9, False, member="ann", identity="1"),
    "new holder": Operation(Kind.JOIN, 8, 9, member="ann", identity="4", token="u"),
    "new holder's access": Operation(Kind.ACCESS, 10, 11, member="ann", identity="4"),
    "third holder": Operation(Kind.JOIN, 10, 11, False, member="ann", identity="5", token="v"),
    "unconfirmed revoke": Operation(Kind.REVOKE, 5, 7, False, member="bob"),
    "access after it": Operation(Kind.ACCESS, 8, 9, member="bob", identity="2"),
    "recover": Operation(Kind.RECOVER, 20, 21),
}


def test_correct_history_passes():
    assert check_history(list(CORRECT_HISTORY.values())) == []


@pytest.mark.parametrize("name, changes, expected_property", [
    ("failed get", {"succeeded": True}, "one_version"),
    ("early get", {"content": "b", "end_time": 3.5}, "one_version"),
    ("late get", {"content": "a"}, "current_version"),
    ("get after both", {"content": "a"}, "put_order"),
    ("failed put", {"succeeded": True}, "put_order"),
    ("refused access", {"succeeded": True}, "revoked_access"),
    ("unconfirmed revoke", {"succeeded": True}, "revoked_access"),
    ("second join", {"start_time": 8, "end_time": 9}, "revoked_token"),
    ("third join", {"succeeded": True}, "token_uses"),
    ("second join", {"member": "farm"}, "unique_name"),
    ("third holder", {"succeeded": True}, "unique_name"),
    ("recover", {"succeeded": False}, "recovery")])
def test_planted_fault_is_found(name, changes, expected_property):
    history = CORRECT_HISTORY | {name: dataclasses.replace(CORRECT_HISTORY[name], **changes)}
    violations = check_history(list(history.values()))
    assert {violation.property_name for violation in violations} == {expected_property}
