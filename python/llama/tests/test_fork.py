"""Caches that begin alike share memory, and give the same bits as if they did not."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pytest
from tiny import make_folder

from baton_engine import Engine, Sampling, Step
from baton_llama.cache import PAGE, Cache
from baton_llama.model import Llama, Options

SAMPLING = Sampling(fields={"logprobs": True})


def tokens(seed: int, count: int) -> bytes:
    return np.random.default_rng(seed).integers(300, size=count).astype("<u4").tobytes()


def run(stage: Engine[Cache], states: Sequence[Cache], inputs: Sequence[bytes]) -> object:
    """Give each state its tokens in one call, and return the log-probabilities."""
    batch = [
        Step(state, state.length, len(each) // 4, 1, memoryview(each), memoryview(bytearray(len(each))))
        for state, each in zip(states, inputs, strict=True)
    ]
    stage.run(batch)
    return [step.notes for step in batch]


def held_bytes(states: Sequence[Cache]) -> int:
    tensors = [tensor for state in states for tensor in (state.entries, *(page[0] for page in state.pages))]
    return sum({t.untyped_storage().data_ptr(): t.untyped_storage().nbytes() for t in tensors}.values())


@pytest.fixture
def stage(tmp_path: Path) -> Engine[Cache]:
    return Llama(make_folder(tmp_path, "llama", num_hidden_layers=2), 1, Options()).load(0)


def test_forks_give_the_bits_of_imports(stage: Engine[Cache]) -> None:
    first, other = stage.new_state(SAMPLING), stage.new_state(SAMPLING)
    run(stage, [first], [tokens(1, 3 * PAGE + 5)])
    run(stage, [other], [tokens(2, PAGE + 9)])
    starts = [(first, 2 * PAGE), (other, PAGE), (first, 3 * PAGE), (first, PAGE), (first, 3 * PAGE + 5)]
    imports = [stage.new_state(SAMPLING) for _ in starts]
    for state, (source, count) in zip(imports, starts, strict=True):
        state.extend(memoryview(source.export(0, count)), count)
    forks = [stage.fork(source, count, SAMPLING) for source, count in starts[:-1]] + [first]
    for count in (1, 40, 1):
        inputs = [tokens(seed + count, count) for seed in range(len(starts))]
        assert run(stage, forks, inputs) == run(stage, imports, inputs)
    for fork, imported in zip(forks, imports, strict=True):
        for start, count in ((0, fork.length), (3, 10), (PAGE - 2, 30), (fork.length - 7, 7)):
            assert fork.export(start, count) == imported.export(start, count)


def test_a_prefix_is_held_once(stage: Engine[Cache]) -> None:
    first = stage.new_state(SAMPLING)
    run(stage, [first], [tokens(1, 3 * PAGE)])
    alone = held_bytes([first])
    forks = [stage.fork(first, 3 * PAGE, SAMPLING) for _ in range(10)]
    assert held_bytes([first, *forks]) == alone
    assert held_bytes([stage.fork(forks[0], PAGE, SAMPLING)]) == alone // 3
