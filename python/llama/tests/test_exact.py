"""A position's bits depend neither on its batch nor on how its prompt was cut."""

import json
import os
import random
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from functools import cache
from pathlib import Path

import numpy as np
import pytest
import torch
from tiny import make_folder
from torch import Tensor
from torch.nn.modules.module import register_module_parameter_registration_hook

from baton_engine import Sampling, Step
from baton_llama import linear
from baton_llama.attention import Window
from baton_llama.model import Llama, Options
from baton_llama.sampling import penalized

LENGTHS = (601, 70, 3)  # attention takes keys 512 at a time
SHAPES = {
    "uneven": {"hidden_size": 60, "intermediate_size": 333, "num_attention_heads": 6, "head_dim": 10},
    "wide": {"hidden_size": 256, "intermediate_size": 1536, "head_dim": 64},
}


@pytest.fixture(autouse=True)
def _back_to_one_thread() -> Iterator[None]:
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
def test_batches_and_threads_change_no_bit(tmp_path: Path, family: str, shape: str, dtype: str) -> None:
    model = Llama(
        make_folder(tmp_path, family, num_hidden_layers=2, **SHAPES[shape]), 1, Options(dtype=dtype)
    )
    singly, settings = bits(model, [1], 1), model.settings()
    for threads in (1, 3):
        torch.set_num_threads(threads)
        assert model.settings() == settings
        alike = [bits(model, counts, 3) == singly for counts in ([512], [1, 2, 3, 5, 13, 37, 131])]
        assert alike == [True, True]
    assert bits(model, [1], 1) == singly


@pytest.mark.parametrize("part", ["products", "attention"])
def test_threads_that_round_differently_are_given_up(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, part: str
) -> None:
    def by_threads(function: Callable[..., Tensor]) -> Callable[..., Tensor]:
        return lambda *args, **more: function(*args, **more) * (1 + 1e-6 * (torch.get_num_threads() - 1))

    if part == "products":
        monkeypatch.setattr(linear.Product, "__call__", by_threads(linear.Product.__call__))
    else:
        monkeypatch.setattr(Window, "attend", by_threads(Window.attend))
    monkeypatch.setattr(linear, "like_heights", cache(linear.like_heights.__wrapped__))
    model = Llama(make_folder(tmp_path, num_hidden_layers=1), 1, Options())
    want = bits(model, [512], 3)
    torch.set_num_threads(2)
    assert bits(model, [512], 3) == want
    assert torch.get_num_threads() == 1


def test_only_a_stage_needs_the_processor_that_the_version_names(tmp_path: Path) -> None:
    model = Llama(make_folder(tmp_path), 1, Options(cpu="other"))
    assert model.settings().endswith(" cpu=other")
    with pytest.raises(ValueError, match="lacks other"):
        model.load(0)


@pytest.mark.skipif(not torch.cpu._is_avx2_supported(), reason="it needs an x86 processor")
def test_every_x86_processor_computes_with_avx2() -> None:
    script = "import baton_llama.model, baton_llama.rounding as r; print(r.pin_cpu(None), r.own_cpu())"
    paths = {"PYTHONPATH": os.pathsep.join(sys.path)}
    printed = subprocess.check_output([sys.executable, "-c", script], env=os.environ | paths, text=True)
    assert printed.split() == ["avx2", "avx2"]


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
