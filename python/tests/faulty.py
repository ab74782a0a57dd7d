"""The example's model, with an engine that crashes or hangs on a prompt that has a "~"."""

import dataclasses
import os
import sys
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))

from baton_engine import Spec, Step, serve
from example import Cache, Stage, Transformer


class FaultyStage(Stage):
    def run_step(self, step: Step[Cache]) -> None:
        if self.first and ord("~") in np.frombuffer(step.inputs, "<u4"):
            if sys.argv[1] == "crash":
                os._exit(1)
            time.sleep(600)
        super().run_step(step)


class Faulty(Transformer):
    def spec(self) -> Spec:
        return dataclasses.replace(super().spec(), longest_call=1.5)

    def load(self, stage: int) -> Stage:
        return FaultyStage(self, stage)


if __name__ == "__main__":
    serve(Faulty)
