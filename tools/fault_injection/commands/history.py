"""The record of what users did, and of what they were told."""

import dataclasses
import enum
import json
import threading
import time
from pathlib import Path


class Kind(enum.StrEnum):
    # A program on the office changes a share's content directly, and a member gets it.
    WRITE_SOURCE = enum.auto()
    GET = enum.auto()
    # Members write and read a tree, and read what a commit has displaced there.
    PUT = enum.auto()
    GET_TREE = enum.auto()
    GET_BEFORE = enum.auto()
    # Another program fills the disk of those trees.
    FILL_DISK = enum.auto()
    INVITE = enum.auto()
    # The CA issues a certificate before the mesh starts.
    ISSUE = enum.auto()
    JOIN = enum.auto()
    REVOKE = enum.auto()
    CANCEL = enum.auto()
    # An office lists the tokens after it has committed an entry.
    LIST_TOKENS = enum.auto()
    APPLY_POLICY = enum.auto()
    SHOW_POLICY = enum.auto()
    # One user changes a member's group, and then lists a share that only this group may read.
    ADD_TO_GROUP = enum.auto()
    REMOVE_FROM_GROUP = enum.auto()
    GROUP_ACCESS = enum.auto()
    # A member that has joined reads a share.
    ACCESS = enum.auto()
    # After faults are repaired, nodes become ready and commands succeed.
    RECOVER = enum.auto()
    # A node's health names the cause of a failed request, or is "ok" after the repair.
    READ_HEALTH = enum.auto()
    # A program reads the index of the build that a mirror has.
    READ_MIRROR = enum.auto()
    # A node is down, paused or cut off.
    FAULT = enum.auto()


@dataclasses.dataclass
class Operation:
    """Times are in seconds of time.monotonic()."""

    kind: Kind
    start_time: float = dataclasses.field(default_factory=time.monotonic)
    end_time: float = 0
    succeeded: bool = True
    # Where it ran.
    node: str = ""
    # NODE:SHARE/PATH.
    target: str = ""
    # The digest of what was written, or of what was on disk afterwards.
    content: str = ""
    # The part of the tree `target` that was transferred, and its files' digests by their paths.
    path: str = ""
    files: dict[str, str] = dataclasses.field(default_factory=dict)
    deletes: bool = False
    # The option of a put, and the files at `path` that it requires.
    precondition: str = ""
    required_files: dict[str, str] | None = None
    # What a transfer reported: its version, or the name of its error.
    version: str = ""
    error: str = ""
    peer_byte_count: int = 0
    member: str = ""
    # Distinguishes the holders of one member name.
    identity: str = ""
    # Its ID.
    token: str = ""
    use_count: int = 0
    # Of a listing: the members of each token, and the tokens that are cancelled.
    token_members: dict[str, list[str]] = dataclasses.field(default_factory=dict)
    cancelled_tokens: list[str] = dataclasses.field(default_factory=list)
    policy_version: int = 0
    message: str = ""


@dataclasses.dataclass
class Violation:
    property_name: str
    operations: list[Operation]


class History:
    """Collects the operations of many threads, and writes each to a file as a line of JSON."""

    def __init__(self, path: Path) -> None:
        self.operations: list[Operation] = []
        self._path = path
        self._lock = threading.Lock()

    def record_operation(self, operation: Operation) -> None:
        """`end_time` defaults to now."""
        operation.end_time = operation.end_time or time.monotonic()
        with self._lock, self._path.open("a") as file:
            self.operations.append(operation)
            print(json.dumps(dataclasses.asdict(operation)), file=file)
