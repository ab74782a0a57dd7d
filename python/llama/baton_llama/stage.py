"""Some of a model's layers, which are transformers' own but for their attention and matrix products."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import numpy as np
import torch
from torch import Tensor, nn
from transformers import AutoModelForCausalLM

from baton_engine import Engine, Limits, Sampling, Step, StepError

from .attention import Rotations, Window
from .cache import PAGE, Cache, Joiner, Layout
from .linear import for_cpu
from .rounding import give_up_threads, on_one_thread
from .sampling import logprobs, sample

if TYPE_CHECKING:
    from .model import Llama

PROBED_POSITIONS = ((0, 64), (300, 8), (1100, 8))
"""Where each part of a probe starts, and its length. Attention takes keys 512 at a time."""


def places_of(steps: Sequence[Step[Cache]]) -> list[tuple[Step[Cache], int]]:
    """Return the step and the position of each row of a batch."""
    return [(step, step.position + offset) for step in steps for offset in range(step.count)]


class Stage(Engine[Cache]):
    """The first stage also has the embedding, and the last the head."""

    limits = Limits(positions=512)  # a longer call would hold up the generations that decode
    fork_block = PAGE

    def __init__(self, model: "Llama", stage: int) -> None:
        self.model = model
        self.device = torch.device(model.options.device)
        self.first = stage == 0
        self.last = stage == model.stages - 1
        config = model.folder.config
        with torch.device("meta"):  # takes no memory
            # Any dtype would become torch's default for a while, also for the process's other stages.
            self.skeleton = AutoModelForCausalLM.from_config(config, attn_implementation="baton", dtype=None)
        self.skeleton.eval()
        self.rotations = Rotations(type(self.skeleton.model.rotary_emb)(config), model.dtype, self.device)
        self.group = config.num_attention_heads // config.num_key_value_heads

        depth = config.num_hidden_layers
        numbers = range(stage * depth // model.stages, (stage + 1) * depth // model.stages)
        self.layers = [self.load(f"model.layers.{number}") for number in numbers]
        if self.first:
            self.embedding = self.load("model.embed_tokens")
        if self.last:
            self.norm = self.load("model.norm")
            self.head = self.load("lm_head")
        model.folder.weights.check_unchanged()
        threads_matter = model.options.exact and torch.get_num_threads() > 1
        if threads_matter and not torch.equal(self.probe(), on_one_thread(self.probe)):
            give_up_threads()

    @torch.inference_mode()
    def probe(self) -> Tensor:
        """Return a layer's outputs for made-up positions, which follow short and long contexts."""
        random = torch.Generator().manual_seed(0)
        config = self.model.folder.config
        rotations = Rotations(self.rotations.rotary, self.model.dtype, self.device)
        cache = Cache(Sampling(), Layout((1, *self.model.state.shape[1:]), self.model.dtype), self.device)
        outputs = []
        for start, count in PROBED_POSITIONS:
            cache.append(torch.zeros(start + count - cache.length, dtype=torch.int32))
            cache.entries.copy_(torch.randn(cache.entries.shape, generator=random))
            x = torch.randn(1, count, config.hidden_size, generator=random).to(self.model.dtype)
            windows = [Window(cache, count, self.group, exact=True, joiner=Joiner([cache]))]
            rotation = rotations.at(range(start, start + count))
            outputs.append(self.layers[0](x, position_embeddings=rotation, windows=windows, slot=0))
        return torch.cat(outputs, 1)

    def load(self, name: str) -> nn.Module:
        module: nn.Module = self.skeleton.get_submodule(name)
        weights = self.model.folder.weights
        stored = weights.tensors(f"{weights.stored_as(name)}.")
        stored.pop("self_attn.rotary_emb.inv_freq", None)  # old checkpoints have it
        loaded: dict[str, Any] = {
            key: tensor.to(self.device, self.model.dtype, copy=True) for key, tensor in stored.items()
        }
        module.load_state_dict(loaded, assign=True)
        if self.device.type == "cpu":
            module = for_cpu(module, self.model.options.exact)
            self.skeleton.set_submodule(name, module)  # frees the head's first copy
        return module

    def new_state(self, sampling: Sampling) -> Cache:
        return Cache(sampling, self.model.state, self.device)

    def fork(self, source: Cache, count: int, sampling: Sampling) -> Cache:
        return source.fork(count, sampling)

    @torch.inference_mode()
    def run(self, batch: Sequence[Step[Cache]]) -> None:
        bad = {step.state: "a token is outside the vocabulary" for step in batch if self.has_bad_token(step)}
        steps = [step for step in batch if step.state not in bad]
        if steps:
            bad |= self.forward(steps)
        if len(bad) > 1:
            raise ValueError(f"{len(bad)} steps failed: {min(bad.values())}")
        for state, reason in bad.items():
            raise StepError([step.state for step in batch].index(state), reason)

    def has_bad_token(self, step: Step[Cache]) -> bool:
        vocabulary = self.model.folder.config.vocab_size
        return self.first and bool(np.frombuffer(step.inputs, "<u4").max() >= vocabulary)

    def forward(self, steps: Sequence[Step[Cache]]) -> dict[Cache, str]:
        """Return the generations that failed, and why."""
        tokens, x = self.read(b"".join(step.inputs for step in steps))
        for step, own in zip(steps, tokens.split([step.count for step in steps]), strict=True):
            step.state.append(own)

        x = x.unsqueeze(0)
        joiner, exact = Joiner(step.state for step in steps), self.model.options.exact
        windows = [Window(step.state, step.count, self.group, exact, joiner) for step in steps]
        rotation = self.rotations.at([position for _, position in places_of(steps)])
        for slot, layer in enumerate(self.layers):
            x = layer(x, position_embeddings=rotation, windows=windows, slot=slot)

        if self.last:
            return self.pick_tokens(steps, x[0])
        outputs = memoryview(self.model.activation.pack(tokens, x[0]))
        for step in steps:
            size = len(step.outputs)
            step.outputs[:], outputs = outputs[:size], outputs[size:]
        return {}

    def read(self, inputs: bytes) -> tuple[Tensor, Tensor]:
        """Return the token and the activation of each position."""
        if self.first:
            tokens = torch.frombuffer(bytearray(inputs), dtype=torch.int32)
            return tokens, self.embedding(tokens.to(self.device))
        tokens, x = self.model.activation.unpack(inputs)
        return tokens, x.to(self.device)

    def pick_tokens(self, steps: Sequence[Step[Cache]], x: Tensor) -> dict[Cache, str]:
        """Apply the head, which is the largest matrix, only where a token of a reply follows."""
        places = places_of(steps)
        rows = [row for row, (step, position) in enumerate(places) if position >= step.prompt_length - 1]
        if not rows:
            return {}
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
