"""Prints the tokens a second of the engine and of transformers' generate, both in this process."""

import argparse
import time
from collections.abc import Callable
from functools import partial

import numpy as np
import torch
from torch import Tensor
from transformers import AutoModelForCausalLM, PreTrainedModel

from baton_engine import Sampling, Step
from baton_llama.model import Llama, Options
from baton_llama.rounding import pin_cpu
from baton_llama.stage import Stage

SHAPES = [(1, 40), (16, 40), (1, 2000), (4, 500)]  # streams, and the tokens of each prompt
TOKENS = 16

Generate = Callable[[Tensor], list[float]]
"""Takes a prompt for each stream, and returns when each round of tokens was ready."""


def by_engine(stage: Stage, prompts: Tensor) -> list[float]:
    streams, length = prompts.shape
    states = [stage.new_state(Sampling()) for _ in prompts]

    def advance(tokens: Tensor) -> Tensor:
        inputs = tokens.numpy().astype("<u4")
        outputs = np.zeros_like(inputs)
        steps = [
            Step(state, state.length, len(given), length, given.data.cast("B"), made.data.cast("B"))
            for state, given, made in zip(states, inputs, outputs, strict=True)
        ]
        stage.run(steps)
        return torch.from_numpy(outputs[:, -1:].astype(int))

    for chunk in prompts.split(stage.limits.positions // streams, 1):
        tokens = advance(chunk)
    times = [time.perf_counter()]
    for _ in range(TOKENS):
        tokens = advance(tokens)
        times.append(time.perf_counter())
    return times


def by_transformers(model: PreTrainedModel, prompts: Tensor) -> list[float]:
    times = []

    def note_time(_tokens: Tensor, scores: Tensor) -> Tensor:
        times.append(time.perf_counter())
        return scores

    model.generation_config.eos_token_id = None
    model.generate(
        prompts,
        attention_mask=torch.ones_like(prompts),
        do_sample=False,
        max_new_tokens=TOKENS + 1,
        logits_processor=[note_time],
    )
    return times


def load(source: str, way: str) -> Generate:
    if way == "transformers":
        return partial(by_transformers, AutoModelForCausalLM.from_pretrained(source, dtype=torch.float32))
    return partial(by_engine, Llama(source, 1, Options(exact=way == "exact")).load(0))


def report(way: str, generate: Generate) -> None:
    torch.manual_seed(0)
    generate(torch.randint(256, (2, 8)))
    for streams, length in SHAPES:
        began = time.perf_counter()
        first, *_, last = generate(torch.randint(256, (streams, length)))
        prefill, decode = streams * length / (first - began), streams * TOKENS / (last - first)
        print(f"{way:12} {streams:2} x {length:4}: prefill {prefill:4.0f}, decode {decode:5.1f}", flush=True)


if __name__ == "__main__":
    ways = ["transformers", "exact", "inexact"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="a name on the Hugging Face Hub, or a folder")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--ways", nargs="+", choices=ways, default=ways)
    parser.add_argument("--cpu", help="as for the engine, but for all ways; the machine's own unless given")
    flags = parser.parse_args()
    if flags.cpu:
        pin_cpu(flags.cpu)
    torch.set_num_threads(flags.threads)
    for each in flags.ways:
        report(each, load(flags.model, each))
