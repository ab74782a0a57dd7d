"""An engine that only copies, for testing and timing the bridge. Its argument is an activation's size."""

import sys
from collections.abc import Sequence

from baton_engine import Engine, Limits, Message, Model, Sampling, Spec, State, Step, serve


class Record(State):
    def __init__(self, sampling: Sampling) -> None:
        self.sampling = sampling
        self.data = bytearray()
        self.closed = False

    def export(self, start: int, count: int) -> bytearray:
        return self.data[start : start + count]

    def extend(self, data: memoryview, count: int) -> None:
        self.data += data[:count]

    def close(self) -> None:
        self.closed = True


class Echo(Model, Engine[Record]):
    limits = Limits(steps=64, positions=512, slice=8, capacity=100_000)

    def __init__(self, activation_bytes: int) -> None:
        self.activation_bytes = activation_bytes

    def spec(self) -> Spec:
        return Spec(
            name="echo",
            settings="no weights",
            activation_bytes=self.activation_bytes,
            state_bytes=1,
            max_positions=99,
            vocabulary=3,
        )

    def load(self, stage: int) -> "Echo":
        return self

    def new_state(self, sampling: Sampling) -> Record:
        return Record(sampling)

    def run(self, batch: Sequence[Step[Record]]) -> None:
        for step in batch:
            step.outputs[:] = step.inputs

    def encode(self, text: str) -> list[int]:
        return [int(digit) for digit in text]

    def encode_chat(self, messages: Sequence[Message]) -> list[int]:
        return self.encode("".join(message.role + message.content for message in messages))

    def token_bytes(self, token: int) -> bytes:
        return b"x" * token


if __name__ == "__main__":
    serve(lambda _: Echo(int(sys.argv[1])))
