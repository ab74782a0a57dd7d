"""A small decoder-only transformer on NumPy, served by baton.

    baton up --engine 'python3 python/example.py'

Its weights come from a seed and not from training, so it writes nonsense. But it has what a real
engine has: a key-value cache, sampling, a tokenizer and a chat template.
"""

import argparse
import os
import re
from collections.abc import Sequence
from typing import Any

# Each stage is a process with one core's work. BLAS would start a thread for every core in each.
os.environ.setdefault("OMP_NUM_THREADS", "1")

import numpy as np
from numpy.typing import NDArray

from baton_engine import Engine, Limits, Message, Model, Sampling, Spec, State, Step, StepError, serve

Floats = NDArray[np.floating[Any]]

LAYERS = 8
WIDTH = 64
HEADS = 4
MAX_POSITIONS = 4096
WEIGHT_SEED = 1

# Tokens 0 to 255 are bytes. Some words follow, and then the end of text.
WORDS: list[bytes] = re.findall(
    b" [a-z]+",
    b" the a and of in on under near fern moss stone river light shade leaf root rain wind hill path"
    b" grows rests turns falls rises waits hides runs green quiet old small cold slow deep soft",
)
TEXTS = [bytes([byte]) for byte in range(256)] + WORDS + [b""]
TOKENS = {text: token for token, text in enumerate(TEXTS)}
END_OF_TEXT = TOKENS[b""]
PIECE = re.compile(b"|".join([*sorted(WORDS, reverse=True), b"."]), re.DOTALL)  # " and" before " a"


def weights(number: int, rows: int, columns: int) -> Floats:
    """Return one of the model's matrices, which is the same in every process."""
    random = np.random.default_rng([WEIGHT_SEED, number])
    return random.standard_normal((rows, columns), np.float32) / np.float32(rows**0.5)


def normalized(x: Floats) -> Floats:
    scaled: Floats = x / np.sqrt((x * x).sum(-1, keepdims=True) / WIDTH + 1e-6)
    return scaled


def softmax(x: Floats) -> Floats:
    powers = np.exp(x - x.max(-1, keepdims=True))
    shares: Floats = powers / powers.sum(-1, keepdims=True)
    return shares


def sample(logits: Floats, sampling: Sampling, position: int) -> int:
    """Pick the token that follows a position, by temperature, then top-k, then top-p."""
    if sampling.temperature == 0:
        return int(logits.argmax())
    ranked = np.argsort(-logits, kind="stable")[: sampling.top_k or None]
    gaps = (logits[ranked] - logits.max()).astype(np.float64)
    totals = np.exp(gaps / sampling.temperature).cumsum()
    kept = totals[np.searchsorted(totals, (sampling.top_p or 1) * totals[-1])]
    # A generator that ran on from one position to the next could not be rebuilt on a peer.
    draw = np.random.default_rng([sampling.seed, position]).random()
    return int(ranked[np.searchsorted(totals, draw * kept)])


class Layer:
    """Causal attention, with a penalty for distance in place of position embeddings, and an MLP."""

    slopes = (0.25 ** np.arange(1, HEADS + 1, dtype=np.float32)).reshape(HEADS, 1, 1)

    def __init__(self, number: int) -> None:
        self.attend = weights(4 * number, WIDTH, 3 * WIDTH)
        self.mix = weights(4 * number + 1, WIDTH, WIDTH)
        self.up = weights(4 * number + 2, WIDTH, 4 * WIDTH)
        self.down = weights(4 * number + 3, 4 * WIDTH, WIDTH)

    def forward(self, x: Floats, cache: Floats) -> Floats:
        """Compute the cache's last len(x) positions, and store their keys and values in it."""
        count, length = len(x), len(cache)
        projected = (normalized(x) @ self.attend).reshape(count, 3, HEADS, -1)
        cache[-count:] = projected[:, 1:]
        queries = projected[:, 0].transpose(1, 0, 2)
        keys = cache[:, 0].transpose(1, 2, 0)
        values = cache[:, 1].transpose(1, 0, 2)

        positions = np.arange(length, dtype=np.float32)
        distance = positions[-count:, None] - positions
        scores = queries @ keys / (WIDTH / HEADS) ** 0.5 - self.slopes * distance
        attended = softmax(np.where(distance < 0, -np.inf, scores)) @ values
        x = x + attended.transpose(1, 0, 2).reshape(count, WIDTH) @ self.mix
        x += np.maximum(normalized(x) @ self.up, 0) @ self.down
        return x


class Cache(State):
    """One generation's keys and values, by position and then by layer."""

    def __init__(self, sampling: Sampling, layers: int) -> None:
        self.sampling = sampling
        self.entries = np.zeros((0, layers, 2, HEADS, WIDTH // HEADS), "<f4")
        self.length = 0

    def grow(self, count: int) -> Floats:
        """Add count positions, and return them all."""
        self.length += count
        if self.length > len(self.entries):
            more = np.zeros((max(count, self.length // 4), *self.entries.shape[1:]), "<f4")
            self.entries = np.concatenate([self.entries, more])
        return self.entries[: self.length]

    def export(self, start: int, count: int) -> bytes:
        return self.entries[start : start + count].tobytes()

    def extend(self, data: memoryview, count: int) -> None:
        added = self.grow(count)[self.length - count :]
        added[:] = np.frombuffer(data, "<f4").reshape(added.shape)


class Stage(Engine[Cache]):
    """Some of the layers. The first stage also has the embedding, and the last the head."""

    limits = Limits(positions=256)  # attention's scores grow with a step's length

    def __init__(self, model: "Transformer", stage: int) -> None:
        self.model = model
        self.first = stage == 0
        self.last = stage == model.stages - 1
        numbers = range(stage * LAYERS // model.stages, (stage + 1) * LAYERS // model.stages)
        self.layers = [Layer(number) for number in numbers]
        self.embedding = weights(4 * LAYERS, len(TEXTS), WIDTH) * len(TEXTS) ** 0.5
        self.head = weights(4 * LAYERS + 1, WIDTH, len(TEXTS))
        # The bias stands in for training: it favours words, and replies of some hundreds of them.
        self.bias = np.zeros(len(TEXTS), np.float32)
        self.bias[:256] = -20
        self.bias[END_OF_TEXT] = -2

    def new_state(self, sampling: Sampling) -> Cache:
        return Cache(sampling, self.model.most_layers)

    def run(self, batch: Sequence[Step[Cache]]) -> None:
        bad = [index for index, step in enumerate(batch) if self.has_bad_token(step)]
        if len(bad) > 1:
            raise ValueError("several steps have tokens outside the vocabulary")
        for index, step in enumerate(batch):
            if index not in bad:
                self.run_step(step)
        if bad:
            raise StepError(bad[0], "a token is outside the vocabulary")

    def has_bad_token(self, step: Step[Cache]) -> bool:
        return self.first and bool(np.frombuffer(step.inputs, "<u4").max() >= len(TEXTS))

    def run_step(self, step: Step[Cache]) -> None:
        if self.first:
            x = self.embedding[np.frombuffer(step.inputs, "<u4")]
        else:
            x = np.frombuffer(step.inputs, "<f4").reshape(step.count, WIDTH)

        # A matrix product rounds differently for different numbers of rows. So to be exact, take
        # one position at a time, however baton grouped them.
        chunk = step.count if self.model.inexact else 1
        x = np.concatenate([self.forward(x[i : i + chunk], step.state) for i in range(0, step.count, chunk)])

        if not self.last:
            step.outputs[:] = x.astype("<f4").tobytes()
            return
        tokens = np.frombuffer(step.outputs, "<u4")
        for i in range(max(0, step.prompt_length - 1 - step.position), step.count):
            logits = normalized(x[i]) @ self.head + self.bias
            tokens[i] = sample(logits, step.state.sampling, step.position + i)

    def forward(self, x: Floats, cache: Cache) -> Floats:
        entries = cache.grow(len(x))
        for number, layer in enumerate(self.layers):
            x = layer.forward(x, entries[:, number])
        return x


class Transformer(Model):
    """The model's shape and its tokenizer."""

    def __init__(self, stages: int, *, inexact: bool = False) -> None:
        if stages > LAYERS:
            raise ValueError(f"stages is {stages}, but the model has only {LAYERS} layers")
        self.stages = stages
        self.most_layers = (LAYERS + stages - 1) // stages
        self.inexact = inexact

    def spec(self) -> Spec:
        return Spec(
            name="example",
            settings=f"seed={WEIGHT_SEED} numpy={np.__version__}",
            activation_bytes=WIDTH * 4,
            state_bytes=self.most_layers * 2 * WIDTH * 4,
            max_positions=MAX_POSITIONS,
            vocabulary=len(TEXTS),
            end_of_text=(END_OF_TEXT,),
            state_ignores_sampling=True,
            inexact=self.inexact,
            never_sleeps=True,
        )

    def load(self, stage: int) -> Stage:
        return Stage(self, stage)

    def encode(self, text: str) -> list[int]:
        return [TOKENS[piece] for piece in PIECE.findall(text.encode())]

    def encode_chat(self, messages: Sequence[Message]) -> list[int]:
        if messages and messages[-1].role == "system":
            raise ValueError("a chat cannot end with a system message")
        return self.encode("".join(f"<{m.role}>{m.content}\n" for m in messages) + "<assistant>")

    def token_bytes(self, token: int) -> bytes:
        return TEXTS[token]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="A small transformer for baton's --engine.")
    parser.add_argument("--inexact", action="store_true", help="read prompts faster, and not to the bit")
    parser.add_argument("--listen", metavar="PATH", help="wait for `baton --engine unix:PATH`")
    options = parser.parse_args()
    serve(lambda stages: Transformer(stages, inexact=options.inexact), options.listen)
