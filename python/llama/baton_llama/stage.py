"""Some of a model's layers, which are transformers' own but for their attention."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np
import torch
from torch import Tensor, nn
from transformers import AttentionInterface, AutoModelForCausalLM

from baton_engine import Engine, Limits, Sampling, Step, StepError

from .cache import Cache
from .sampling import logprobs, sample

if TYPE_CHECKING:
    from .model import Llama


@dataclass(frozen=True)
class Span:
    """Positions of one generation that are computed together."""

    step: Step[Cache]
    offset: int
    count: int

    @property
    def start(self) -> int:
        return self.step.position + self.offset

    @property
    def end(self) -> int:
        return self.start + self.count

    def of(self, buffer: memoryview) -> memoryview:
        """Return the span's part of the step's inputs or outputs."""
        size = len(buffer) // self.step.count
        return buffer[self.offset * size : (self.offset + self.count) * size]


def attend(
    _module: nn.Module,
    queries: Tensor,
    keys: Tensor,
    values: Tensor,
    _mask: None,
    *,
    spans: Sequence[Span],
    slot: int,
    scaling: float,
    **_: object,
) -> tuple[Tensor, None]:
    """Let each span attend to its own cache. A batch is one sequence with no padding, of all its spans."""
    counts = [span.count for span in spans]
    added = torch.cat([keys, values]).permute(2, 0, 1, 3)  # position, key or value, head
    outputs = []
    for span, query, new in zip(spans, queries.split(counts, 2), added.split(counts), strict=True):
        entries = span.step.state.entries[: span.end, slot]
        entries[span.start :] = new
        key, value = entries.permute(1, 2, 0, 3).split(1)
        mask = query.new_ones(span.count, span.end, dtype=torch.bool).tril(span.start)
        outputs.append(
            nn.functional.scaled_dot_product_attention(
                query, key, value, mask, scale=scaling, enable_gqa=True
            )
        )
    return torch.cat(outputs, 2).transpose(1, 2), None


AttentionInterface.register("baton", attend)


class Stage(Engine[Cache]):
    """The first stage also has the embedding, and the last the head."""

    limits = Limits(positions=512)  # a longer call would hold up the generations that decode

    def __init__(self, model: "Llama", stage: int) -> None:
        self.model = model
        self.device = torch.device(model.options.device)
        self.first = stage == 0
        self.last = stage == model.stages - 1
        config = model.folder.config
        with torch.device("meta"):  # takes no memory
            self.skeleton = AutoModelForCausalLM.from_config(config, attn_implementation="baton").eval()
        self.rotary = type(self.skeleton.model.rotary_emb)(config).to(self.device)

        depth = config.num_hidden_layers
        numbers = range(stage * depth // model.stages, (stage + 1) * depth // model.stages)
        self.layers = [self.load(f"model.layers.{number}") for number in numbers]
        if self.first:
            self.embedding = self.load("model.embed_tokens")
        if self.last:
            self.norm = self.load("model.norm")
            self.head = self.load("lm_head")
        model.folder.check_unchanged()

    def load(self, name: str) -> nn.Module:
        module: nn.Module = self.skeleton.get_submodule(name)
        stored = self.model.folder.tensors(f"{self.model.folder.stored_as(name)}.")
        stored.pop("self_attn.rotary_emb.inv_freq", None)  # old checkpoints have it
        loaded: dict[str, Any] = {
            key: tensor.to(self.device, self.model.dtype, copy=True) for key, tensor in stored.items()
        }
        module.load_state_dict(loaded, assign=True)
        return module

    def new_state(self, sampling: Sampling) -> Cache:
        return Cache(sampling, self.model.state, self.device)

    @torch.inference_mode()
    def run(self, batch: Sequence[Step[Cache]]) -> None:
        bad = {step.state: "a token is outside the vocabulary" for step in batch if self.has_bad_token(step)}
        steps = [step for step in batch if step.state not in bad]
        if self.model.options.exact:
            # A matrix product rounds differently for different numbers of rows.
            for step in steps:
                for offset in range(step.count):
                    bad |= self.forward([Span(step, offset, 1)])
        elif steps:
            bad |= self.forward([Span(step, 0, step.count) for step in steps])
        if len(bad) > 1:
            raise ValueError(f"{len(bad)} steps failed: {min(bad.values())}")
        for state, reason in bad.items():
            raise StepError([step.state for step in batch].index(state), reason)

    def has_bad_token(self, step: Step[Cache]) -> bool:
        vocabulary = self.model.folder.config.vocab_size
        return self.first and bool(np.frombuffer(step.inputs, "<u4").max() >= vocabulary)

    def forward(self, spans: Sequence[Span]) -> dict[Cache, str]:
        """Return the generations that failed, and why."""
        tokens, x = self.read(b"".join(span.of(span.step.inputs) for span in spans))
        counts = [span.count for span in spans]
        for span, own in zip(spans, tokens.split(counts), strict=True):
            span.step.state.append(own)

        x = x.unsqueeze(0)
        positions = torch.cat([torch.arange(span.start, span.end) for span in spans])
        rotation = self.rotary(x, positions.unsqueeze(0).to(self.device))
        for slot, layer in enumerate(self.layers):
            x = layer(x, position_embeddings=rotation, spans=spans, slot=slot)

        if self.last:
            return self.pick_tokens(spans, x[0])
        outputs = memoryview(self.model.activation.pack(tokens, x[0]))
        for span in spans:
            size = span.count * self.model.activation.size
            span.of(span.step.outputs)[:], outputs = outputs[:size], outputs[size:]
        return {}

    def read(self, inputs: bytes) -> tuple[Tensor, Tensor]:
        """Return the token and the activation of each position."""
        if self.first:
            tokens = torch.frombuffer(bytearray(inputs), dtype=torch.int32)
            return tokens, self.embedding(tokens.to(self.device))
        tokens, x = self.model.activation.unpack(inputs)
        return tokens, x.to(self.device)

    def pick_tokens(self, spans: Sequence[Span], x: Tensor) -> dict[Cache, str]:
        """Apply the head, which is the largest matrix, only where a token of a reply follows."""
        places = [(span.step, position) for span in spans for position in range(span.start, span.end)]
        rows = [row for row, (step, position) in enumerate(places) if position >= step.prompt_length - 1]
        bad = {}
        for row, logits in zip(rows, self.head(self.norm(x[rows])).cpu().double(), strict=True):
            step, position = places[row]
            if not logits.isfinite().all():
                bad[step.state] = f"the logits are not finite in {self.model.options.dtype}"
                continue
            sampling, offset = step.state.sampling, position - step.position
            token = sample(logits, sampling, step.state.tokens[: position + 1], step.prompt_length)
            np.frombuffer(step.outputs, "<u4")[offset] = token
            if sampling.fields.get("logprobs"):
                step.set_logprobs(offset, logprobs(logits, token, sampling.fields.get("top_logprobs", 0)))
        return bad
