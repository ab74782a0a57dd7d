"""An engine that overlaps, for testing that. Its argument is the size of an activation and of a state.

An input's first byte can be an order. A run with W waits for an import with G. An import with X ends the
process, and one with Q only its thread.
"""

import os
import sys
import threading
from collections.abc import Sequence

from baton_engine import Engine, Message, Model, Sampling, Spec, State, Step, serve

SIZE = int(sys.argv[1])
go_on = threading.Event()


class Inputs(State):
    def __init__(self) -> None:
        self.data = bytearray()

    def export(self, start: int, count: int) -> bytearray:
        return self.data[start * SIZE : (start + count) * SIZE]

    def extend(self, data: memoryview, count: int) -> None:
        order = bytes(data[:1])
        if order == b"X":
            os._exit(3)
        if order == b"Q":
            sys.exit()
        self.data += data
        if order == b"G":
            go_on.set()


class Device(Model, Engine[Inputs]):
    overlaps = True

    def spec(self) -> Spec:
        return Spec(
            name="device",
            settings="no weights",
            activation_bytes=SIZE,
            state_bytes=SIZE,
            max_positions=9,
            vocabulary=1,
        )

    def load(self, stage: int) -> "Device":
        return self

    def new_state(self, sampling: Sampling) -> Inputs:
        return Inputs()

    def run(self, batch: Sequence[Step[Inputs]]) -> None:
        for step in batch:
            step.state.data += step.inputs
            if bytes(step.inputs[:1]) == b"W":
                go_on.wait()
            step.outputs[:] = step.inputs

    def encode(self, text: str) -> Sequence[int]:
        return [0] * len(text)

    def encode_chat(self, messages: Sequence[Message]) -> Sequence[int]:
        return [0] * len(messages)

    def token_bytes(self, token: int) -> bytes:
        return b"x"


serve(lambda _: Device())
