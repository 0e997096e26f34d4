"""Transfers with a peer of 0.2.0, and puts whose starts are too close for an order."""

import contextlib
import signal
import time

import pytest
import vantage
from cluster import TIMEOUT
from known_bugs import check_promise, mark_known_bug
from shares import write_texts
from test_transfer import encode_entry, encode_tree_header
from test_transfer_order import (encode_messages, encode_put_request, resume_command,
                                 start_command, start_put)

ERROR, HEADER, ENTRY, END, ACCEPT, DONE, AGE_QUERY, AGE = 2, 3, 4, 8, 9, 11, 12, 13
LOCKED = b"\x01\x00\x1banother transfer is writing"
OVERLOADED = b"\x01\x00\x12too many transfers"


def read_message(stream):
    """Returns the type of the next message that is not optional."""
    return read_type_and_payload(stream)[0]


def read_type_and_payload(stream):
    while True:
        [message_type], size = stream.read(1, TIMEOUT), 0
        for shift in range(0, 21, 7):
            [byte] = stream.read(1, TIMEOUT)
            size |= (byte & 127) << shift
            if byte < 128:
                break
        payload = b""
        while len(payload) < size:
            payload += stream.read(size - len(payload), TIMEOUT)
        if message_type < 128:
            return message_type, payload


def answer_listing(stream):
    # The put may have closed the stream.
    with contextlib.suppress(vantage.VantageError):
        stream.write(encode_messages([(END, b"")]))
        stream.close()


def delay_reply(accept_attempt):
    """Waits for 3.5 s, and discards the listing that a tree's put requests after 1 s."""
    accept_attempt("ls")
    time.sleep(2.5)


@pytest.fixture
def accept_attempt(cluster, office, home):
    """Stands in for the share server of 0.2.0, and returns the stream of the next attempt."""
    def accept(operation="put"):
        stream = listener.accept(TIMEOUT)
        message_type, request = read_type_and_payload(stream)
        actual_operation = ["get", "put", "ls"][request[1]]
        if (operation, actual_operation) == ("put", "ls"):
            answer_listing(stream)
            return accept()
        assert (message_type, actual_operation) == (1, operation)
        assert operation != "put" or read_message(stream) == HEADER
        return stream

    cluster.start()
    with vantage.Client(office.socket_path) as client:
        listener = client.listen("vantage-share", ["*"])
        yield accept


@pytest.mark.parametrize("path, delay, is_destination_empty, is_written", [
    ("game", None, False, True), ("game", "refusal", True, True),
    ("game", "interruption", False, True), ("game", "refusal", False, False),
    ("game/file", "refusal", False, False), ("game/file", "pause", False, False),
    ("game", "lock", True, True), ("game", "lock", False, False),
    ("game/file", "lock", False, False), ("game", "pause", True, True),
    ("game", "pause", False, False), ("game", "walk", False, True),
    pytest.param("game", "short_pause", False, False, marks=mark_known_bug(
        "a first attempt may be 3 s late at a server of 0.2.0", is_deterministic=False)),
    *(pytest.param("game", delay, False, True, marks=mark_known_bug(
        "a delayed put fails at a server of 0.2.0 even if no later one has run"))
      for delay in ("refusal", "lock", "pause"))])
def test_delayed_put_replaces_nothing_at_an_old_server(accept_attempt, home, tmp_path, path, delay,
                                                       is_destination_empty, is_written):
    write_texts(tmp_path, {"game/file": "first"})
    acceptance = encode_messages([(ACCEPT, bytes([is_destination_empty]))])
    with start_put(home, tmp_path / path, path) as process:
        stream = accept_attempt()
        if delay == "walk":
            answer_listing(accept_attempt("ls"))
        if delay in ("pause", "short_pause", "walk"):
            time.sleep(0.7 if delay == "short_pause" else 3.5)
        elif delay:
            process.send_signal(signal.SIGSTOP)
            stream.write(acceptance * (delay == "interruption")
                         + encode_messages([(ERROR, LOCKED if delay == "lock" else OVERLOADED)]))
            stream.close()
            time.sleep(1)
            process.send_signal(signal.SIGCONT)
            stream = accept_attempt()
        stream.write(acceptance)
        check_promise((read_message(stream) != ERROR) == is_written, f"is_written={not is_written}")
        if not is_written:
            exit_code, stderr = resume_command(process)
            assert exit_code == 1 and "runs release 0.2.0" in stderr


@mark_known_bug("a delayed put fails at a server of 0.2.0 even if no later one has run")
def test_put_survives_a_restart_of_an_old_server(accept_attempt, office, home, tmp_path):
    with start_put(home, write_texts(tmp_path, {"file": "first"}) / "file", "file") as process:
        stream = accept_attempt()
        stream.write(encode_messages([(ERROR, OVERLOADED)]))
        assert any("will resume" in line for line in process.stderr)
        office.stop(signal.SIGKILL)
        time.sleep(0.5)
        office.start()
        with vantage.Client(office.socket_path) as client:
            stream = client.listen("vantage-share", ["*"]).accept(TIMEOUT)
            stream.write(encode_messages([(ACCEPT, b"\0")]))
            check_promise(ERROR not in [read_message(stream) for _ in range(3)], "the put failed")


@pytest.mark.parametrize("has_data", [True, False])
def test_put_that_must_fail_stops_waiting_at_an_old_server(accept_attempt, home, tmp_path,
                                                           has_data):
    with start_put(home, write_texts(tmp_path / "game", {"file": "first"}), "game") as process:
        stream = accept_attempt()
        delay_reply(accept_attempt)
        stream.write(encode_messages([(ERROR, LOCKED)]))
        listing = accept_attempt("ls")
        listing.write(encode_messages([encode_entry(0, b"file")] * has_data + [(END, b"")]))
        if has_data:
            assert "runs release 0.2.0" in resume_command(process)[1]
        else:
            accept_attempt()


@mark_known_bug("a listing of 0.2.0 omits the staged data of an interrupted put")
def test_put_that_replaces_an_interrupted_one_at_an_old_server_runs(accept_attempt, home, tmp_path):
    with start_put(home, write_texts(tmp_path / "game", {"file": "first"}), "game"):
        stream = accept_attempt()
        delay_reply(accept_attempt)
        stream.write(encode_messages([(ERROR, LOCKED)]))
        listing = accept_attempt("ls")
        listing.write(encode_messages([(END, b"")]))
        retry = accept_attempt()
        # That server cancels the interrupted put before it sends this.
        retry.write(encode_messages([(ACCEPT, b"\0")]))
        check_promise(read_message(retry) != ERROR, "the put cancelled another one, and failed too")


def test_new_file_keeps_waiting_beside_one_with_its_directorys_name(accept_attempt, home, tmp_path):
    with start_put(home, write_texts(tmp_path, {"notes": "new"}) / "notes", "game"):
        streams = [accept_attempt()]
        time.sleep(3.5)
        for reply in ([(ERROR, LOCKED)], [encode_entry(0, b"game"), (END, b"")]):
            streams[-1].write(encode_messages(reply))
            streams.append(accept_attempt("ls"))
        streams[-1].write(encode_messages([(ERROR, b"\x0c\x00\x07missing")]))
        accept_attempt()


@pytest.mark.parametrize("operation", ["get", "put"])
def test_deletion_needs_patterns_that_an_old_server_matches_equally(accept_attempt, home, tmp_path,
                                                                    operation):
    paths = [write_texts(tmp_path / "game", {"My Saves": "saved"}), "london:builds/game"]
    with start_command(home, operation, "--delete", "--exclude", "My\\ Saves",
                       *(paths if operation == "put" else paths[::-1])) as process:
        stream = accept_attempt(operation)
        stream.write(encode_messages([(ACCEPT, b"\0"), (DONE, b"")] if operation == "put" else
                                     [encode_tree_header(), encode_entry(2), (END, b"")]))
        assert "matches differently" in resume_command(process)[1]
    assert (paths[0] / "My Saves").exists()


@pytest.mark.parametrize("pattern, expected_type", [
    (b"My\\ Saves", ERROR), (b"***/saves", ERROR), (b"**\\/a", ERROR),
    (b"saves/***", ACCEPT), (b"My\\ *", ACCEPT)])
def test_deletion_needs_patterns_that_an_old_sender_matches_equally(home, share, pattern,
                                                                    expected_type):
    with vantage.Client(home.socket_path) as client:
        assert read_message(client.connect("vantage-share.london", encode_messages(
            [(1, encode_put_request([pattern])), encode_tree_header()]))) == expected_type


@pytest.mark.parametrize("pattern, name, is_listed", [
    (b"***/saves", "saves", True), (b"**/**/saves", "saves", True), (b"a\\b", "a\\b", True),
    (b"My\\ Saves", "My Saves", False), (b"**/saves", "saves", False),
    (b"saves/***", "saves", False)])
def test_old_get_receives_every_entry_that_it_does_not_exclude(home, share, pattern, name,
                                                               is_listed):
    (share / "game" / name).mkdir(parents=True)
    request = bytes([2, 0]) + encode_put_request([pattern])[2:]
    with vantage.Client(home.socket_path) as client:
        stream = client.connect("vantage-share.london", encode_messages([(1, request)]))
        message_types = list(iter(lambda: read_message(stream), END))
    # A listed directory has a start and an end. The root's start is in the header.
    assert message_types == [HEADER] + [ENTRY] * (2 * is_listed + 1)


def run_put_with_start_time(client, start_time, round_trip_s):
    """Puts an empty tree with --delete, and returns the type of the server's last message."""
    stream = client.connect("vantage-share.london", encode_messages(
        [(1, encode_put_request() + bytes([0, 1])), encode_tree_header()]))
    while (message_type := read_message(stream)) == AGE_QUERY:
        time.sleep(round_trip_s)
        age_us = int((time.monotonic() - start_time) * 1e6)
        groups = [age_us >> shift & 127 for shift in range(0, age_us.bit_length(), 7)]
        stream.write(encode_messages(
            [(AGE, bytes([*(group | 128 for group in groups[:-1]), groups[-1], 0]))]))
    with contextlib.closing(stream):
        if message_type != ACCEPT:
            return message_type
        stream.write(encode_messages([encode_entry(2), (END, b"")]))
        return read_message(stream)


@pytest.mark.parametrize("lead_s", [3.1, pytest.param(0.1, marks=mark_known_bug(
    "a first attempt follows a put that started just after it", is_deterministic=False))])
def test_put_from_a_distant_home_does_not_undo_a_slightly_later_one(home, share, tmp_path, lead_s):
    write_texts(tmp_path, {"second/file": "second"})
    with vantage.Client(home.socket_path) as client:
        start_time = time.monotonic()
        time.sleep(lead_s)
        home.run("put", tmp_path / "second", "london:builds/game")
        result = run_put_with_start_time(client, start_time, round_trip_s=0.5)
    check_promise((share / "game/file").exists(), "the earlier put deleted the later one's file")
    assert result == ERROR


def test_listing_fails_if_its_server_stalls(accept_attempt, home):
    with start_command(home, "ls", "london:builds") as process, \
            contextlib.closing(accept_attempt("ls")):
        exit_code, stderr = resume_command(process)
    assert exit_code == 1 and "no progress for 30 s" in stderr
