"""An engine that copies nothing: its state is the views that it was given. It blames an input of zeros."""

import sys
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

from echo import Echo, Record

from baton_engine import Sampling, Spec, Step, StepError, serve


class Views(Record):
    def __init__(self, sampling: Sampling) -> None:
        super().__init__(sampling)
        self.views: list[memoryview] = []

    def export(self, start: int, count: int) -> bytearray:
        return bytearray().join(self.views[start : start + count])

    def extend(self, data: memoryview, count: int) -> None:
        self.views.append(data)


class Keeper(Echo):
    def spec(self) -> Spec:
        return replace(super().spec(), fields=("logprobs",))

    def new_state(self, sampling: Sampling) -> Views:
        return Views(sampling)

    def run(self, batch: Sequence[Step[Any]]) -> None:
        super().run(batch)
        for step in batch:
            step.state.extend(step.inputs, 1)
            step.set_note(0, bytes(step.inputs[:8]))
        for index, step in enumerate(batch):
            if not any(step.inputs):
                raise StepError(index, "zeros")


if __name__ == "__main__":
    serve(lambda _: Keeper(int(sys.argv[1])))
