"""The checker of transfers and membership accepts correct histories, and finds planted faults."""

import dataclasses

import pytest
from fault_injection.commands.checker import check_history
from fault_injection.commands.history import Kind, Operation


def make_put(start_time, end_time, files, error="", **fields):
    return Operation(Kind.PUT, start_time, end_time, not error, target="tree", files=files,
                     error=error, **fields)


def make_get(start_time, end_time, files, kind=Kind.GET_TREE, **fields):
    return Operation(kind, start_time, end_time, target="tree", files=files, **fields)


TOKEN_MEMBERS = {"t": ["ann", "bob", "eve", "farm"], "u": ["ann"], "v": ["ann"], "w": []}
CORRECT_HISTORY = {
    "first build": Operation(Kind.WRITE_SOURCE, 0, 1, target="latest", content="a"),
    "second build": Operation(Kind.WRITE_SOURCE, 4, 5, target="latest", content="b"),
    "early get": Operation(Kind.GET, 2, 3, target="latest", content="a"),
    "overlapping get": Operation(Kind.GET, 3, 9, target="latest", content="a"),
    "late get": Operation(Kind.GET, 6, 7, target="latest", content="b"),
    "failed get": Operation(Kind.GET, 6, 7, False, target="latest", content="mixture"),

    "create": make_put(0, 1, {"a/x": "1", "b/x": "1"}, required_files={}),
    "second create": make_put(0, 2, {"a/x": "2"}, "conflict", required_files={}),
    "first read": make_get(2, 3, {"a/x": "1", "b/x": "1"}, version="v1"),
    "slow put": make_put(3, 9, {"a/x": "3", "b/x": "3"}),
    "read of slow put": make_get(4, 5, {"a/x": "3", "b/x": "3"}, version="v3"),
    "fast put": make_put(6, 7, {"a/y": "4"}, path="a", deletes=True, required_files={"a/x": "3"}),
    "killed put": make_put(6, 7, {"b/x": "5"}, "killed", path="b"),
    "lost put": make_put(6, 7, {"b/x": "6"}, "outcome_unknown", path="b"),
    "read of a": make_get(8, 9, {"a/y": "4"}, path="a"),
    "read of b": make_get(10, 11, {"b/x": "3"}, path="b"),
    "last read": make_get(12, 13, {"a/y": "4", "b/x": "5"}),
    "before slow put": make_get(14, 15, {"a/x": "1", "b/x": "1"}, kind=Kind.GET_BEFORE),
    "before fast put": make_get(14, 15, {"a/x": "3"}, kind=Kind.GET_BEFORE),
    "before killed put": make_get(14, 15, {"b/x": "3"}, kind=Kind.GET_BEFORE),
    "full disk": Operation(Kind.FILL_DISK, 16, 17),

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
    "open invite": Operation(Kind.INVITE, 12, 13, token="w", use_count=9),
    "cancel": Operation(Kind.CANCEL, 14, 15, token="w"),
    "cancelled join": Operation(Kind.JOIN, 18, 19, False, member="max", identity="6", token="w"),
    "listing": Operation(Kind.LIST_TOKENS, 16, 17, cancelled_tokens=["w"],
                         token_members=TOKEN_MEMBERS),
    "first policy": Operation(Kind.APPLY_POLICY, 0, 1, content="p", policy_version=1),
    "second policy": Operation(Kind.APPLY_POLICY, 2, 3, content="q", policy_version=3),
    "late policy": Operation(Kind.SHOW_POLICY, 4, 5, node="farm", content="p", policy_version=1),
    "new policy": Operation(Kind.SHOW_POLICY, 6, 7, node="farm", content="q", policy_version=3),
    "failed policy": Operation(Kind.APPLY_POLICY, 4, 5, False, content="s"),
    "its effect": Operation(Kind.SHOW_POLICY, 10, 11, node="ann", content="s", policy_version=4),
    "addition": Operation(Kind.ADD_TO_GROUP, 0, 1, member="farm"),
    "access in an outage": Operation(Kind.GROUP_ACCESS, 2, 3, False, member="farm"),
    "failed removal": Operation(Kind.REMOVE_FROM_GROUP, 4, 5, False, member="farm"),
    "access despite it": Operation(Kind.GROUP_ACCESS, 6, 7, member="farm"),
    "health": Operation(Kind.READ_HEALTH, 20, 21),
    "recover": Operation(Kind.RECOVER, 20, 21),
}


def test_correct_history_passes():
    assert check_history(list(CORRECT_HISTORY.values())) == []


def test_full_disk_excuses_no_loss_of_retained_data():
    history = CORRECT_HISTORY | {"full disk": Operation(Kind.FILL_DISK, 10, 11)}
    assert check_history(list(history.values())) == []
    del history["before slow put"]
    violations = check_history(list(history.values()))
    assert [(violation.property_name, violation.operations[0]) for violation in violations] == \
        [("retention", history[name]) for name in ("create", "first read")]


@pytest.mark.parametrize("name, changes, expected_property", [
    ("failed get", {"succeeded": True}, "one_version"),
    ("early get", {"content": "b", "end_time": 3.5}, "one_version"),
    ("late get", {"content": "a"}, "current_version"),
    ("before fast put", {"files": {"a/x": "3", "a/y": "damaged"}}, "one_version"),
    ("killed put", {"error": "conflict"}, "failed_put_effect"),
    ("before fast put", {"succeeded": False}, "retention"),
    ("before slow put", {"files": {"a/x": "1"}}, "retention"),
    ("read of slow put", {"version": "v1"}, "version_digest"),
    pytest.param("read of slow put", {"files": {"a/x": "3", "b/x": "1"}}, "linearizability",
                 id="mixture"),
    pytest.param("read of b", {"files": {"b/x": "1"}}, "linearizability", id="stale read"),
    pytest.param("last read", {"files": {"a/x": "3", "a/y": "4", "b/x": "5"}}, "linearizability",
                 id="put applied twice"),
    pytest.param("fast put", {"required_files": {"a/x": "1"}}, "linearizability",
                 id="ignored --if-version"),
    pytest.param("slow put", {"required_files": {}}, "linearizability", id="ignored --if-absent"),
    ("refused access", {"succeeded": True}, "revoked_access"),
    ("unconfirmed revoke", {"succeeded": True}, "revoked_access"),
    ("second join", {"start_time": 8, "end_time": 9}, "revoked_token"),
    ("third join", {"succeeded": True}, "token_uses"),
    ("second join", {"member": "farm"}, "unique_name"),
    ("third holder", {"succeeded": True}, "unique_name"),
    ("cancelled join", {"succeeded": True}, "cancelled_token"),
    ("listing", {"cancelled_tokens": []}, "lost_entry"),
    ("listing", {"token_members": TOKEN_MEMBERS | {"t": ["ann"]}}, "lost_entry"),
    ("open invite", {"token": "x"}, "lost_entry"),
    ("new policy", {"content": "r"}, "policy_version"),
    ("late policy", {"start_time": 8, "end_time": 9}, "old_policy"),
    ("first policy", {"start_time": 4, "end_time": 5}, "old_policy"),
    ("failed policy", {"start_time": 0, "end_time": 1}, "late_policy"),
    ("access in an outage", {"message": "denied"}, "lost_group"),
    ("failed removal", {"succeeded": True}, "removed_access"),
    ("health", {"succeeded": False}, "health"),
    ("recover", {"succeeded": False}, "recovery")])
def test_planted_fault_is_found(name, changes, expected_property):
    history = CORRECT_HISTORY | {name: dataclasses.replace(CORRECT_HISTORY[name], **changes)}
    violations = check_history(list(history.values()))
    assert {violation.property_name for violation in violations} == {expected_property}
