"""A position's bits depend neither on its batch nor on how its prompt was cut."""

import json
import random
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import pytest
import torch
from tiny import make_folder
from torch import Tensor
from torch.nn.modules.module import register_module_parameter_registration_hook

from baton_engine import Sampling, Step
from baton_llama import linear
from baton_llama.model import Llama, Options
from baton_llama.sampling import penalized

LENGTHS = (601, 70, 3)  # attention takes keys 512 at a time
SHAPES = {
    "uneven": {"hidden_size": 60, "intermediate_size": 333, "num_attention_heads": 6, "head_dim": 10},
    "wide": {"hidden_size": 256, "intermediate_size": 1536, "head_dim": 64},
}


@pytest.fixture(params=[1, 3])
def threads(request: pytest.FixtureRequest) -> Iterator[None]:
    torch.set_num_threads(request.param)
    yield
    torch.set_num_threads(1)


def bits(model: Llama, counts: Sequence[int], together: int) -> object:
    """Return all states and log-probabilities, of steps that each have one of some counts of positions."""
    stage, draw = model.load(0), random.Random(1)
    sampling = Sampling(fields={"logprobs": True})
    tokens = {stage.new_state(sampling): np.random.default_rng(n).integers(300, size=n) for n in LENGTHS}
    notes: dict[object, list[bytes]] = {state: [] for state in tokens}
    while unfinished := [state for state in tokens if state.length < len(tokens[state])]:
        batch = []
        for state in unfinished[:together]:
            chunk = tokens[state][state.length :][: draw.choice(counts)].astype("<u4")
            inputs, outputs = memoryview(chunk.tobytes()), memoryview(bytearray(chunk.nbytes))
            batch.append(Step(state, state.length, len(chunk), 1, inputs, outputs))
        stage.run(batch)
        for step in batch:
            assert step.notes
            notes[step.state] += step.notes.values()
    return [(state.export(0, state.length), notes[state]) for state in tokens]


@pytest.mark.usefixtures("threads")
@pytest.mark.parametrize(
    ("family", "shape", "dtype"),
    [
        ("llama", "wide", "float32"),
        ("llama", "wide", "bfloat16"),
        ("qwen2", "uneven", "float32"),
        ("qwen3", "uneven", "float32"),
        ("qwen3", "uneven", "bfloat16"),
        ("llama", "uneven", "float16"),
    ],
)
def test_batches_change_no_bit(tmp_path: Path, family: str, shape: str, dtype: str) -> None:
    model = Llama(
        make_folder(tmp_path, family, num_hidden_layers=2, **SHAPES[shape]), 1, Options(dtype=dtype)
    )
    singly = bits(model, [1], 1)
    alike = [bits(model, counts, 3) == singly for counts in ([512], [1, 2, 3, 5, 13, 37, 131])]
    assert alike == [True, True]


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16])
@pytest.mark.parametrize(("first_unlike_row", "heights"), [(16, (1, 2, 4, 8, 16)), (6, (1,))])
def test_tiles_that_add_in_another_order_are_not_used(
    monkeypatch: pytest.MonkeyPatch, dtype: torch.dtype, first_unlike_row: int, heights: tuple[int, ...]
) -> None:
    def multiply(product: linear.Product, rows: Tensor) -> Tensor:
        terms = rows.float().unsqueeze(1) * product.weight.to_dense().float()
        terms[first_unlike_row:] = terms[first_unlike_row:].roll(1, 2)
        return terms.sum(2).to(dtype)

    monkeypatch.setattr(linear.Product, "__call__", multiply)
    assert linear.like_heights.__wrapped__(torch.Size([16, 200]), dtype, 1) == heights


@pytest.fixture
def narrow_folder(tmp_path: Path) -> Path:
    """Most models on the Hub say that they are in bfloat16."""
    config = make_folder(tmp_path / "narrow") / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | {"dtype": "bfloat16"}))
    return config.parent


def test_a_load_leaves_the_default_dtype_alone(narrow_folder: Path) -> None:
    seen = set()
    with register_module_parameter_registration_hook(lambda *_: seen.add(torch.get_default_dtype())):
        Llama(narrow_folder, 1, Options()).load(0)
    assert seen == {torch.float32}


def test_no_bit_depends_on_the_default_dtype(narrow_folder: Path) -> None:
    def results() -> object:
        fields = {"frequency_penalty": 0.3, "presence_penalty": 0.7, "repetition_penalty": 1.1}
        scores = penalized(torch.ones(4, dtype=torch.float64), fields, torch.tensor([0, 1, 1, 1, 2]), 1)
        probe = [part.tolist() for part in linear.cancelling(torch.Size([4, 8]), torch.float32)]
        return scores.tolist(), probe, bits(Llama(narrow_folder, 1, Options()), [512], 1)

    usual = results()
    torch.set_default_dtype(torch.bfloat16)
    try:
        same = results() == usual
    finally:
        torch.set_default_dtype(torch.float32)
    assert same
