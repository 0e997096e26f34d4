"""Locates the project's programs and talks to child processes."""

import json
import os
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = REPOSITORY / "build" / "release" / "bin"
VANTAGE = BINARY_DIRECTORY / "vantage"
EMULATOR = BINARY_DIRECTORY / "vantage-emulator"
LOAD_GENERATOR = BINARY_DIRECTORY / "vantage-loadgen"

Json = dict[str, Any]
Command = Sequence[str | Path]


class BenchError(Exception):
    """A failure whose message is complete without a traceback."""


def locate_volatile_record(state_directory: Path) -> Path:
    """Return the file in which an office's daemon outlives its process. A reboot removes it."""
    public_key = (state_directory / ".generation-key").read_bytes()
    return Path(f"/dev/shm/vantage-{os.geteuid()}-{public_key.hex()}")


def run_checked(command: Command, input_text: str = "") -> str:
    """Return the command's standard output, or raise BenchError with its standard error."""
    result = subprocess.run(command, input=input_text, capture_output=True, text=True)
    if result.returncode != 0:
        raise BenchError(f"{Path(command[0]).name} exited with status {result.returncode}: "
                         f"{result.stderr.strip()}")
    return result.stdout


class JsonProcess:
    """A child that exchanges JSON objects, one per line, and exits when its input closes."""

    def __init__(self, name: str, command: Command) -> None:
        self._name = name
        # Its own session keeps Ctrl-C from ending it before the programs that depend on it.
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                        bufsize=0, start_new_session=True)
        assert self.process.stdin and self.process.stdout
        self._input = self.process.stdin
        self._output = open(self.process.stdout.fileno(), "rb", closefd=False)

    def send_message(self, message: Json) -> None:
        try:
            self._input.write(json.dumps(message).encode() + b"\n")
        except BrokenPipeError:
            raise self._make_exit_error() from None

    def receive_message(self) -> Json:
        line = self._output.readline()
        if not line:
            raise self._make_exit_error()
        message: Json = json.loads(line)
        if "error" in message:
            raise BenchError(f"{self._name}: {message['error']}")
        return message

    def close_input(self) -> None:
        self._input.close()

    def close(self) -> None:
        with self.process:
            self.process.kill()

    def _make_exit_error(self) -> BenchError:
        return BenchError(f"{self._name} exited with status {self.process.wait()}")
