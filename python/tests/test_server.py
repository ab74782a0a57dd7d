"""An engine's sockets, in a process with the habits of real engines."""

import os
import signal
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from test_cluster import PATIENCE, eventually

ENGINE = """
import os, socket, sys, time
from baton_engine import serve
from echo import Echo

def make_model(stages):
    if os.fork() == 0:
        time.sleep(600)
        os._exit(0)
    return Echo(1)

socket.setdefaulttimeout(0.01)
serve(make_model, *sys.argv[1:])
"""
PATH = "engine.sock"  # a whole path may be too long for a socket

Start = Callable[..., subprocess.Popen[bytes]]


@pytest.fixture
def start(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Start]:
    tests = Path(__file__).resolve().parent
    monkeypatch.setenv("PYTHONPATH", f"{tests}:{tests.parent}")
    monkeypatch.chdir(tmp_path)
    engines = []

    def start_engine(*args: str, **options: Any) -> subprocess.Popen[bytes]:  # noqa: ANN401 - Popen's own
        engines.append(
            subprocess.Popen([sys.executable, "-c", ENGINE, *args], start_new_session=True, **options)
        )
        return engines[-1]

    yield start_engine
    for engine in engines:
        os.killpg(engine.pid, signal.SIGKILL)
        engine.wait()


def dial() -> socket.socket:
    connection = socket.socket(socket.AF_UNIX)
    eventually(lambda: connection.connect_ex(PATH) == 0)
    return connection


def describe(connection: socket.socket) -> None:
    greeting = b'{"protocol": 1, "stages": 1}'
    connection.settimeout(PATIENCE)
    connection.sendall(struct.pack("<cI", b"D", len(greeting)) + greeting)
    with connection.makefile("rb") as reader:
        kind, size = struct.unpack("<cI", reader.read(5))
        assert kind == b"d"
        assert b"echo" in reader.read(size)


def idle_and_describe(connection: socket.socket) -> None:
    describe(connection)
    time.sleep(0.2)
    describe(connection)


def test_a_started_engine_may_idle(start: Start, monkeypatch: pytest.MonkeyPatch) -> None:
    ours, theirs = socket.socketpair()
    with theirs:
        monkeypatch.setenv("BATON_ENGINE_FD", str(theirs.fileno()))
        start(pass_fds=[theirs.fileno()])
    with ours:
        idle_and_describe(ours)


def test_a_listening_engine_may_idle(start: Start) -> None:
    start(PATH)
    for _ in range(2):
        with dial() as connection:
            idle_and_describe(connection)


def test_a_forked_worker_hides_no_death_and_blocks_no_restart(start: Start) -> None:
    engine = start(PATH)
    with dial() as connection:
        describe(connection)
        engine.kill()
        engine.wait()
        assert connection.recv(1) == b""
    start(PATH)
    with dial() as connection:
        describe(connection)
