"""Shared memory, seen from baton's side."""

import mmap
import os
import resource
import socket
import struct
from collections.abc import Callable, Iterator, Sequence

import numpy as np
import pytest
from echo import Record
from test_session import Baton

from baton_engine import Buffer, Step, StepError

OUT_AT = 64
RUN = struct.pack("<IIQIII", 1, 1, 1, 0, 2, 9)
EXPORT = struct.pack("<QII", 1, 0, 4)


class Sharer(Baton):
    """Takes the engine's offers. Its engine keeps nothing, unless a test says so."""

    memory: mmap.mmap | None = None

    def ask(self, kind: bytes, body: bytes = b"") -> tuple[bytes, bytes]:
        self.socket.sendall(struct.pack("<cI", kind, len(body)) + body)
        header, offers, _, _ = socket.recv_fds(self.socket, 5, 1)
        for offer in offers:
            self.memory = mmap.mmap(offer, 0) if os.fstat(offer).st_size else None
            os.close(offer)
        kind, size = struct.unpack("<cI", header)
        return kind, self.socket.recv(size, socket.MSG_WAITALL) if size else b""

    def share(self, kind: bytes, body: bytes, payload: bytes, out_bytes: int) -> tuple[bytes, bytes, bytes]:
        """Return the reply's kind, body and payload."""
        memory = self.memory
        assert memory
        memory[: len(payload)] = payload
        reply = self.ask(b"S", struct.pack("<IIIc", len(payload), OUT_AT, out_bytes, kind) + body)
        return *reply, memory[OUT_AT : OUT_AT + out_bytes]

    def run_with(self, act: Callable[[Step[Record]], object]) -> tuple[bytes, bytes, bytes]:
        def run(batch: Sequence[Step[Record]]) -> None:
            batch[0].outputs[:] = batch[0].inputs
            act(batch[0])

        vars(self.model)["run"] = run
        return self.share(b"R", RUN, b"aabb", 4)


@pytest.fixture(params=["as it is", "as on macOS"])
def baton(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Iterator[Sharer]:
    if request.param == "as on macOS":
        monkeypatch.delattr(os, "memfd_create", raising=False)
    connected = Sharer()
    yield connected
    connected.hang_up()


def test_payloads_stay_off_the_socket(baton: Sharer) -> None:
    assert baton.run_with(lambda _: None) == (b"d", b"", b"aabb")
    assert baton.share(b"I", struct.pack("<QI", 1, 4), b"wxyz", 0) == (b"d", b"", b"")
    assert baton.share(b"E", EXPORT, b"", 4) == (b"d", b"", b"wxyz")


def test_a_failure_leaves_the_memory_on_offer(baton: Sharer) -> None:
    def blame(_: Step[Record]) -> None:
        raise StepError(0, "bad")

    assert baton.run_with(blame) == (b"s", b"\0\0\0\0bad", b"aabb")
    assert b"read-only" in baton.run_with(lambda step: step.inputs.__setitem__(0, 1))[1]
    assert baton.memory


@pytest.mark.parametrize(
    "part",
    [lambda step: step, lambda step: step.outputs[1:], lambda step: np.frombuffer(step.inputs, "u1")[1:]],
)
def test_the_offer_ends_while_a_view_is_kept(baton: Sharer, part: Callable[[Step[Record]], object]) -> None:
    kept: list[object] = []
    assert baton.run_with(lambda step: kept.append(part(step))) == (b"d", b"", b"aabb")
    assert not baton.memory
    kept.clear()
    baton.done(b"V")
    assert baton.memory


@pytest.mark.filterwarnings("ignore:.*multi-threaded")
def test_the_offer_ends_when_a_worker_inherits_a_view(baton: Sharer) -> None:
    def fork(_: object) -> None:
        os.waitpid(os.fork() or os._exit(0), 0)

    fork(None)
    baton.done(b"V")
    assert baton.run_with(fork) == (b"d", b"", b"aabb")
    assert not baton.memory


@pytest.mark.parametrize(
    "data", [b"wxyz", np.frombuffer(b"wxyz", "<u2").reshape(2, 1).data, memoryview(b"w.x.y.z.")[::2]]
)
def test_an_export_may_be_any_buffer(baton: Sharer, monkeypatch: pytest.MonkeyPatch, data: Buffer) -> None:
    monkeypatch.setattr(Record, "export", lambda *_: data)
    assert baton.share(b"E", EXPORT, b"", 4) == (b"d", b"", b"wxyz")
    assert baton.done(b"E", EXPORT) == b"wxyz"


def test_an_export_of_the_wrong_size_loses_the_engine(baton: Sharer) -> None:
    assert baton.share(b"E", EXPORT, b"", 4)[:2] == (b"l", b"an export has 0 bytes, want 4")


def test_a_limit_on_files_leaves_the_socket(capsys: pytest.CaptureFixture[str]) -> None:
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, limits[1]))
    try:
        baton = Sharer()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    replies = baton.run()
    baton.hang_up()
    assert (baton.memory, replies) == (None, (b"d", b"aabbcc"))
    assert "no shared memory" in capsys.readouterr().err
