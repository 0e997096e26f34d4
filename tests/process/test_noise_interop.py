"""Checks the Noise handshake against python3-dissononce, in both roles."""

import hmac
import os
import random
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from dissononce.cipher.aesgcm import AESGCMCipher
from dissononce.dh.x25519.x25519 import PrivateKey, X25519DH
from dissononce.hash.sha256 import SHA256Hash
from dissononce.processing.handshakepatterns.interactive.IK import IKHandshakePattern
from dissononce.processing.impl.cipherstate import CipherState
from dissononce.processing.impl.handshakestate import HandshakeState
from dissononce.processing.impl.symmetricstate import SymmetricState

DEFAULT_BINARY_DIRECTORY = Path(__file__).parents[2] / "build/release/bin"
DRIVER_PATH = (
    Path(os.environ.get("VANTAGE_BIN_DIR", DEFAULT_BINARY_DIRECTORY)) / "vantage-noise-driver"
)
DRIVER_KEY = X25519DH().generate_keypair(PrivateKey(random.Random(1).randbytes(32)))
REFERENCE_KEY = X25519DH().generate_keypair(PrivateKey(random.Random(2).randbytes(32)))
PROLOGUE = b"vantage interop"


class Driver:
    """The production handshake, in a child process."""

    def __init__(self, process: "subprocess.Popen[str]") -> None:
        assert process.stdin and process.stdout
        self.process = process
        self.input = process.stdin
        self.output = process.stdout

    def start_handshake(self, role: str, prologue: bytes, payload: bytes) -> None:
        print(role, file=self.input)
        for value in (DRIVER_KEY.private.data, prologue, payload):
            self.write_value(value)

    def write_value(self, value: bytes) -> None:
        print(value.hex(), file=self.input, flush=True)

    def read_value(self) -> bytes:
        line = self.output.readline()
        assert line, "the driver exited"
        return bytes.fromhex(line)


class Reference:
    """The dissononce side of the handshake."""

    def __init__(self, is_initiator: bool) -> None:
        self.symmetric_state = SymmetricState(CipherState(AESGCMCipher()), SHA256Hash())
        self.handshake = HandshakeState(self.symmetric_state, X25519DH())
        remote_key = DRIVER_KEY.public if is_initiator else None
        self.handshake.initialize(
            IKHandshakePattern(), is_initiator, PROLOGUE, s=REFERENCE_KEY, rs=remote_key
        )

    def write_message(self, payload: bytes) -> bytes:
        message = bytearray()
        self.handshake.write_message(payload, message)
        return bytes(message)

    def read_message(self, message: bytes) -> bytes:
        payload = bytearray()
        self.handshake.read_message(message, payload)
        return bytes(payload)

    def export_secret(self, label: bytes) -> bytes:
        """Implements the exporter of docs/internals/security.md. dissononce keeps ck private."""
        message = bytes([len(label)]) + label + self.symmetric_state.get_handshake_hash()
        return hmac.digest(self.symmetric_state._ck, message, "sha256")


@pytest.fixture(name="driver")
def start_driver() -> Iterator[Driver]:
    with subprocess.Popen(
        [DRIVER_PATH], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        yield Driver(process)


@pytest.fixture(name="payload", params=[0, 1, 480])
def create_payload(request: pytest.FixtureRequest) -> bytes:
    return random.Random(3).randbytes(request.param)


def test_vantage_initiates(driver: Driver, payload: bytes) -> None:
    reference = Reference(is_initiator=False)
    driver.start_handshake("initiator", PROLOGUE, payload)
    driver.write_value(REFERENCE_KEY.public.data)
    assert reference.read_message(driver.read_value()) == payload
    assert reference.handshake.rs.data == DRIVER_KEY.public.data
    assert driver.read_value() == reference.export_secret(b"vantage early secret")

    driver.write_value(reference.write_message(payload[::-1]))
    assert driver.read_value() == payload[::-1]
    assert driver.read_value() == reference.export_secret(b"vantage final secret")


def test_vantage_responds(driver: Driver, payload: bytes) -> None:
    reference = Reference(is_initiator=True)
    driver.start_handshake("responder", PROLOGUE, payload[::-1])
    driver.write_value(reference.write_message(payload))
    assert driver.read_value() == REFERENCE_KEY.public.data
    assert driver.read_value() == payload
    assert driver.read_value() == reference.export_secret(b"vantage early secret")

    assert reference.read_message(driver.read_value()) == payload[::-1]
    assert driver.read_value() == reference.export_secret(b"vantage final secret")


def test_different_prologue_is_rejected(driver: Driver) -> None:
    driver.start_handshake("responder", PROLOGUE + b"2", b"")
    driver.write_value(Reference(is_initiator=True).write_message(b""))
    assert driver.process.wait(timeout=60) == 1
