"""An engine whose calls do what their input's first byte says. With the size 2, it declares never_sleeps."""

import os
import signal
import sys
import time
from collections.abc import Sequence

from baton_engine import Engine, Message, Model, Sampling, Spec, State, Step, serve


class Halting(Engine[State]):
    def new_state(self, sampling: Sampling) -> State:
        return State()

    def run(self, batch: Sequence[Step[State]]) -> None:
        order = bytes(batch[0].inputs[:1])
        if order == b"T":
            os.kill(os.getpid(), signal.SIGSTOP)
        if order == b"S":
            time.sleep(600)
        if order == b"W" and os.fork():
            os.wait()  # while its worker computes
        while True:
            pass


class Halts(Model):
    def spec(self) -> Spec:
        size = int(sys.argv[1])
        return Spec(
            name="halts",
            settings="1",
            activation_bytes=size,
            state_bytes=0,
            no_export=True,
            max_positions=9,
            vocabulary=1,
            never_sleeps=size == 2,
        )

    def load(self, stage: int) -> Halting:
        return Halting()

    def encode(self, text: str) -> Sequence[int]:
        return [0] * len(text)

    def encode_chat(self, messages: Sequence[Message]) -> Sequence[int]:
        return [0] * len(messages)

    def token_bytes(self, token: int) -> bytes:
        return bytes([token])


serve(lambda _: Halts())
