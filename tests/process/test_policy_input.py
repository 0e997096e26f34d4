"""A policy from a pipe, of the greatest size, or with a join token."""

import json

from cluster import run_vantage
from members import invite
from policies import apply_policy, format_forward, write_policy

MAX_POLICY_SIZE = 65536


def test_pipe_is_read_to_its_end(cluster, office):
    office.start()
    document = "#" * 20000 + "\n" + format_forward("node:home-17", cluster.allocate_address())
    office.run("policy", "apply", "/dev/stdin", input=document)
    for text, message in (("not TOML", "/dev/stdin:1"), ("", "is empty"),
                          ("#" * (MAX_POLICY_SIZE + 1), "too large")):
        for command in ("check", "apply"):
            assert message in office.run("policy", command, "/dev/stdin", input=text,
                                         expected_code=2).stderr
    assert office.run("policy", "show").stdout == document


def test_largest_policy_may_consist_of_line_ends(office):
    office.start()
    assert apply_policy(office, "\n" * MAX_POLICY_SIZE)["version"] == 1


def test_policy_with_a_token_is_refused(office):
    office.start()
    path = write_policy(office, f"\n# vantage join {invite(office)}\n")
    for command in ("check", "apply"):
        error = office.run("policy", command, path, expected_code=2).stderr
        assert "policy.toml:2: remove the join token" in error
    assert json.loads(office.run("policy", "show", "--json").stdout)["version"] == 0


def test_configuration_from_a_pipe_is_refused():
    result = run_vantage("config", "check", "--config", "/dev/stdin", input="", expected_code=2)
    assert "is a pipe" in result.stderr
