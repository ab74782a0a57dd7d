"""The stages, in this process, against transformers."""

import shutil
import struct
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import pytest
import torch
import transformers
from tiny import make_folder

from baton_engine import Sampling, Step, StepError
from baton_llama.cache import Cache
from baton_llama.model import Llama, Options
from baton_llama.sampling import penalized, sample, truncated

PROMPTS = [list(range(10, 47)), [99], [7, 200, 7, 31, 150]]
TOKENS = 24
LLAMA3_ROPE = {
    "rope_type": "llama3",
    "rope_theta": 500000.0,
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 32,
}


class Pipeline:
    """Runs PROMPTS together through three stages. A prompt goes 16 positions at a time, beside decoding."""

    def __init__(self, folder: Path, options: Options, sampling: Sampling) -> None:
        model = Llama(folder, 3, options)
        self.sizes = [model.activation.size, model.activation.size, 4]
        self.stages = [model.load(stage) for stage in range(3)]
        self.states = [[stage.new_state(sampling) for _ in PROMPTS] for stage in self.stages]
        self.tokens = [list(prompt) for prompt in PROMPTS]
        self.logprobs: list[list[float]] = [[] for _ in PROMPTS]

    def advance(self) -> None:
        starts = [state.length for state in self.states[0]]
        chunks = [tokens[start : start + 16] for tokens, start in zip(self.tokens, starts, strict=True)]
        data = [memoryview(struct.pack(f"<{len(chunk)}I", *chunk)) for chunk in chunks]
        batch: Sequence[Step[Cache]] = []
        for stage, states, size in zip(self.stages, self.states, self.sizes, strict=True):
            batch = [
                Step(state, start, len(chunk), len(prompt), inputs, memoryview(bytearray(len(chunk) * size)))
                for state, start, chunk, prompt, inputs in zip(
                    states, starts, chunks, PROMPTS, data, strict=True
                )
            ]
            stage.run(batch)
            data = [step.outputs for step in batch]
        for step, tokens, logprobs in zip(batch, self.tokens, self.logprobs, strict=True):
            if step.state.length == len(tokens):
                tokens += struct.unpack("<I", step.outputs[-4:])
                logprobs += [struct.unpack("<If", note)[1] for note in (step.notes or {}).values()]

    def move(self) -> None:
        """Replace each state with a copy."""
        for stage, states in zip(self.stages, self.states, strict=True):
            for i, old in enumerate(states):
                states[i] = stage.new_state(old.sampling)
                for start, count in (0, 1), (1, old.length - 1):
                    states[i].extend(memoryview(old.export(start, count)), count)


@pytest.mark.parametrize(
    ("family", "changes", "exact", "fields"),
    [
        ("llama", {}, False, {}),
        ("llama", {}, True, {}),
        ("llama", {}, False, {"repetition_penalty": 1.7}),
        ("llama", {"rope_parameters": LLAMA3_ROPE, "tie_word_embeddings": True}, False, {}),
        ("mistral", {"sliding_window": None}, False, {}),
        ("qwen2", {}, False, {}),
        ("qwen3", {"head_dim": 32}, False, {}),
    ],
)
def test_it_generates_what_transformers_does(
    tmp_path: Path, family: str, changes: dict[str, Any], exact: bool, fields: dict[str, Any]
) -> None:
    make_folder(tmp_path, family, **changes)
    pipeline = Pipeline(tmp_path, Options(exact=exact), Sampling(fields=fields | {"logprobs": True}))
    for turn in range(TOKENS + 2):
        pipeline.advance()
        if turn % 10 == 1:
            pipeline.move()

    reference = transformers.AutoModelForCausalLM.from_pretrained(tmp_path)
    reference.generation_config.eos_token_id = None
    for prompt, tokens, logprobs in zip(PROMPTS, pipeline.tokens, pipeline.logprobs, strict=True):
        wanted = reference.generate(
            torch.tensor([prompt]),
            max_new_tokens=TOKENS,
            return_dict_in_generate=True,
            output_logits=True,
            **fields,
        )
        assert tokens[: len(prompt) + TOKENS] == wanted.sequences[0].tolist()
        chosen = torch.cat(wanted.logits).log_softmax(1)[range(TOKENS), wanted.sequences[0, len(prompt) :]]
        assert logprobs[:TOKENS] == pytest.approx(chosen.tolist(), abs=1e-3)


def test_a_batch_goes_through_a_layer_in_one_call(folder: Path) -> None:
    pipeline = Pipeline(folder, Options(exact=False), Sampling())
    shapes = []
    pipeline.stages[1].layers[0].register_forward_pre_hook(lambda _, args: shapes.append(args[0].shape))
    pipeline.advance()
    assert shapes == [(1, 16 + 1 + 5, 64)]


def test_a_device_that_cannot_be_exact_needs_the_flag(folder: Path) -> None:
    with pytest.raises(ValueError, match="--inexact"):
        Llama(folder, 1, Options(device="cuda:0"))


@pytest.mark.parametrize("exact", [True, False])
def test_logits_that_are_no_numbers_fail_only_their_step(folder: Path, exact: bool) -> None:
    pipeline = Pipeline(folder, Options(exact=exact), Sampling())
    pipeline.stages[0].embedding.get_parameter("weight").data[PROMPTS[1]] = torch.inf
    with pytest.raises(StepError, match="not finite") as failure:
        pipeline.advance()
    assert failure.value.index == 1


def test_a_stage_loads_only_its_own_weights(folder: Path) -> None:
    skeleton = Llama(folder, 3, Options()).load(1).skeleton
    loaded = {name[:14] for name, weight in skeleton.named_parameters() if not weight.is_meta}
    assert loaded == {"model.layers.1", "model.layers.2"}


def test_settings_follow_the_files_and_not_their_place(folder: Path, tmp_path: Path) -> None:
    def settings(path: Path, options: Options = Options()) -> str:  # noqa: B008 - it is frozen
        return Llama(path, 1, options).spec().settings

    copy = shutil.copytree(folder, tmp_path / "copy")
    assert settings(copy) == settings(folder)
    (copy / "chat_template.jinja").write_text("another")
    paths = [folder, copy, make_folder(tmp_path / "other", seed=2)]
    options = [Options(dtype="bfloat16"), Options(exact=False), Options(revision="1"), Options(revision="2")]
    assert len({*map(settings, paths), *(settings(folder, each) for each in options)}) == 7


@pytest.mark.parametrize(
    ("family", "changes", "reason"),
    [
        ("gemma", {}, "is a gemma"),
        ("mistral", {"sliding_window": 8}, "sliding window"),
        ("llama", {"rope_parameters": {"rope_type": "dynamic", "factor": 2.0}}, "rope type dynamic"),
        ("llama", {"num_hidden_layers": 2}, "only 2 layers"),
    ],
)
def test_what_it_cannot_run_is_refused(
    tmp_path: Path, family: str, changes: dict[str, Any], reason: str
) -> None:
    with pytest.raises(ValueError, match=reason):
        Llama(make_folder(tmp_path, family, **changes), 3, Options())


@pytest.mark.parametrize(
    ("top_k", "top_p", "min_p"), [(5, 1.0, 0.0), (50, 0.7, 0.0), (50, 1.0, 0.2), (20, 0.9, 0.3)]
)
def test_it_keeps_the_tokens_that_transformers_does(top_k: int, top_p: float, min_p: float) -> None:
    scores = torch.randn(1, 50, dtype=torch.float64, generator=torch.Generator().manual_seed(1))
    kept = truncated(scores[0] - scores.max(), Sampling(1, top_p, top_k, fields={"min_p": min_p}))
    warpers = transformers.TopKLogitsWarper(top_k), transformers.TopPLogitsWarper(top_p)
    for warp in *warpers, transformers.MinPLogitsWarper(min_p):
        scores = warp(None, scores)
    assert kept.isfinite().tolist() == scores[0].isfinite().tolist()


def test_tokens_are_drawn_by_their_probabilities() -> None:
    logits = torch.tensor([0.6, 0.3, 0.1], dtype=torch.float64).log() / 2
    drawn = Counter(
        sample(logits, Sampling(0.5, seed=7), torch.zeros(length), 1) for length in range(1, 4001)
    )
    assert [drawn[token] / 4000 for token in range(3)] == pytest.approx([0.6, 0.3, 0.1], abs=0.03)


def test_penalties_count_only_the_reply() -> None:
    fields = {"frequency_penalty": 1, "presence_penalty": 0.5, "logit_bias": {"3": 9}}
    assert penalized(torch.zeros(4), fields, torch.tensor([0, 1, 1, 2]), 1).tolist() == [0, -2.5, -1.5, 9]
