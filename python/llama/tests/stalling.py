"""The engine, with one change. Once the file "stall" appears in its folder, one middle stage stops in a
reply's 70th token and says so, so that a test's kill cannot come too early or too late.
"""

import os
import runpy
import sys
from collections.abc import Sequence
from pathlib import Path

from baton_engine import Step
from baton_llama.cache import Cache
from baton_llama.stage import Stage

FOLDER = Path(sys.argv[1])
run = Stage.run


def stall_or_run(stage: Stage, batch: Sequence[Step[Cache]]) -> None:
    due = any(step.position - step.prompt_length == 70 for step in batch)
    if due and not (stage.first or stage.last) and (FOLDER / "stall").exists():
        (FOLDER / "stall").rename(FOLDER / f"stalled.{os.getpid()}")
        while True:  # if it slept, its stage would give it up before the kill
            pass
    run(stage, batch)


Stage.run = stall_or_run  # type: ignore[method-assign, assignment]
runpy.run_module("baton_llama", run_name="__main__")
