"""The package's side of the protocol, spoken to over a socket."""

import json
import socket
import struct
import subprocess
import sys
import threading
import weakref
from collections.abc import Iterator, Sequence
from pathlib import Path

import pytest
from echo import Echo, Record

from baton_engine import EngineLostError, Sampling, Step, StepError
from baton_engine.server import remove_if_abandoned, serve_and_close


class Faulty(Echo):
    """Remembers its last batch, and raises what it is told to once it has run it."""

    failure: Exception | None = None
    batch: Sequence[Step[Record]] = ()

    def run(self, batch: Sequence[Step[Record]]) -> None:
        self.batch = batch
        super().run(batch)
        if self.failure is not None:
            raise self.failure


class Baton:
    """baton's side of a connection to the middle stage of three, with states 1 and 2."""

    def __init__(self) -> None:
        self.model = Faulty(activation_bytes=2)
        self.socket, theirs = socket.socketpair()
        self.thread = threading.Thread(target=serve_and_close, args=(lambda _: self.model, theirs))
        self.thread.start()
        self.description = json.loads(self.done(b"D", b'{"protocol": 1, "stages": 3}'))
        self.limits = struct.unpack("<4I", self.done(b"L", struct.pack("<I", 1)))
        for state in 1, 2:
            self.done(b"N", struct.pack("<QIddIQ", state, 1, 0.5, 0.25, 7, 2**64 - state))

    def ask(self, kind: bytes, body: bytes = b"") -> tuple[bytes, bytes]:
        self.socket.sendall(struct.pack("<cI", kind, len(body)) + body)
        kind, size = struct.unpack("<cI", self.socket.recv(5, socket.MSG_WAITALL))
        return kind, self.socket.recv(size, socket.MSG_WAITALL) if size else b""

    def done(self, kind: bytes, body: bytes = b"") -> bytes:
        kind, reply = self.ask(kind, body)
        assert kind == b"d", reply
        return reply

    def run(self) -> tuple[bytes, bytes]:
        steps = struct.pack("<QIII", 2, 10, 1, 4) + struct.pack("<QIII", 1, 0, 2, 9)
        return self.ask(b"R", struct.pack("<II", 1, 2) + steps + b"aabbcc")

    def hang_up(self) -> None:
        self.socket.close()
        self.thread.join()


@pytest.fixture
def baton() -> Iterator[Baton]:
    connected = Baton()
    yield connected
    connected.hang_up()


def test_describes_the_model(baton: Baton) -> None:
    assert baton.description == {
        "name": "echo",
        "settings": "no weights",
        "activation_bytes": 2,
        "state_bytes": 1,
        "max_positions": 99,
        "vocabulary": 3,
        "end_of_text": [],
        "state_ignores_sampling": False,
        "inexact": False,
    }
    assert baton.limits == (64, 512, 8, 100_000)
    assert baton.done(b"V") == b"\0\0\0\0" + b"\1\0\0\0x" + b"\2\0\0\0xx"


def test_a_batch_reaches_the_engine(baton: Baton) -> None:
    assert baton.run() == (b"d", b"aabbcc")
    steps = [(s.state.sampling, s.position, s.count, s.prompt_length, s.inputs) for s in baton.model.batch]
    assert steps == [
        (Sampling(temperature=0.5, top_p=0.25, top_k=7, seed=2**64 - 2), 10, 1, 4, memoryview(b"aa")),
        (Sampling(temperature=0.5, top_p=0.25, top_k=7, seed=2**64 - 1), 0, 2, 9, memoryview(b"bbcc")),
    ]


@pytest.mark.parametrize(
    ("failure", "reply"),
    [
        (StepError(1, "bad"), (b"s", b"aabbcc\1\0\0\0bad")),
        (EngineLostError("no device"), (b"l", b"no device")),
        (MemoryError("full \ud800"), (b"e", b"MemoryError: full ?")),
    ],
)
def test_a_failure_is_a_reply(baton: Baton, failure: Exception, reply: tuple[bytes, bytes]) -> None:
    baton.model.failure = failure
    assert baton.run() == reply
    baton.model.failure = None
    assert baton.run() == (b"d", b"aabbcc")


def test_state_goes_in_and_out_at_any_size(baton: Baton) -> None:
    data = bytes(range(251)) * 10_000
    baton.done(b"I", struct.pack("<QI", 1, len(data)) + data)
    assert baton.done(b"E", struct.pack("<QII", 1, 3, len(data) - 4)) == data[3:-1]


def test_states_are_closed_when_asked_and_when_baton_goes(baton: Baton) -> None:
    baton.run()
    second, first = (step.state for step in baton.model.batch)
    baton.done(b"C", struct.pack("<Q", 1))
    assert (first.closed, second.closed) == (True, False)
    baton.hang_up()
    assert second.closed


def test_tokenizer(baton: Baton, capsys: pytest.CaptureFixture[str]) -> None:
    assert baton.done(b"T", b"21") == struct.pack("<II", 2, 1)
    assert baton.done(b"M", b'[{"role": "1", "content": "0"}]') == struct.pack("<II", 1, 0)
    kind, message = baton.ask(b"T", b"x")
    assert (kind, message[:15]) == (b"e", b"invalid literal")
    assert capsys.readouterr().err == ""  # a client's mistake is not worth a traceback


def test_another_protocol_is_refused(baton: Baton) -> None:
    assert baton.ask(b"D", b'{"protocol": 2}') == (b"e", b"baton speaks protocol 2, and baton_engine 1")
    assert baton.ask(b"?") == (b"e", b"protocol 1 has no request b'?'")


def test_only_an_abandoned_socket_is_removed(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)  # a whole path may be too long for a socket
    file, path = Path("file"), Path("socket")
    file.touch()
    remove_if_abandoned(file)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(path))
        listener.listen()
        remove_if_abandoned(path)
        assert path.exists()
    remove_if_abandoned(path)
    assert (file.exists(), path.exists()) == (True, False)


def test_an_engine_started_by_hand_says_how_to_use_it() -> None:
    example = Path(__file__).parent.parent / "example.py"
    result = subprocess.run([sys.executable, example], capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert "baton up --engine" in result.stderr


def test_a_model_is_freed_when_baton_hangs_up() -> None:
    models: weakref.WeakSet[Echo] = weakref.WeakSet()

    def make_model(_: int) -> Echo:
        model = Echo(1)
        model.__dict__["itself"] = model  # real models have cycles too
        models.add(model)
        return model

    ours, theirs = socket.socketpair()
    with ours:
        greeting = b'{"protocol": 1, "stages": 1}'
        ours.sendall(struct.pack("<cI", b"D", len(greeting)) + greeting)
        ours.shutdown(socket.SHUT_WR)
        serve_and_close(make_model, theirs)
        assert ours.recv(1) == b"d"
    assert not models


def test_blame_follows_a_step_that_the_engine_has_moved(
    baton: Baton, monkeypatch: pytest.MonkeyPatch
) -> None:
    def run(batch: list[Step[Record]]) -> None:
        batch.reverse()
        raise StepError(0, "no")

    monkeypatch.setattr(baton.model, "run", run)
    assert baton.run() == (b"s", bytes(6) + struct.pack("<I", 1) + b"no")
