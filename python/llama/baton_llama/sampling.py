"""From logits to a token."""

import math

import numpy as np
import torch
from torch import Tensor

from baton_engine import Fields, Sampling

RANGES = {
    "frequency_penalty": (-2, 2),
    "presence_penalty": (-2, 2),
    "repetition_penalty": (0.01, 100),
    "min_p": (0, 1),
    "top_logprobs": (0, 20),
}
FIELDS = (*RANGES, "logit_bias", "logprobs")


def check_sampling(fields: Fields, vocabulary: int) -> None:
    """Refuse at the gateway what would fail at the last stage."""
    for name, (least, most) in RANGES.items():
        if name in fields and not within(fields[name], least, most):
            raise ValueError(f"{name}: must be a number from {least} to {most}")
    if not isinstance(fields.get("top_logprobs", 0), int):
        raise ValueError("top_logprobs: must be a whole number")
    biases = fields.get("logit_bias", {})
    if not isinstance(biases, dict) or not all(
        token.isdecimal() and int(token) < vocabulary and within(bias, -100, 100)
        for token, bias in biases.items()
    ):
        raise ValueError(f"logit_bias: must map token ids below {vocabulary} to numbers from -100 to 100")


def within(value: object, least: float, most: float) -> bool:
    return isinstance(value, int | float) and not isinstance(value, bool) and least <= value <= most


def sample(logits: Tensor, sampling: Sampling, tokens: Tensor, prompt_length: int) -> int:
    """Pick the token that follows some tokens."""
    scores = penalized(logits, sampling.fields, tokens, prompt_length)
    if sampling.temperature == 0:
        return int(scores.argmax())
    scores = truncated((scores - scores.max()) / sampling.temperature, sampling)
    # The noise depends on the seed and the position alone, so a peer draws the same. Unlike a search
    # of cumulative sums, it lets rounding change a token only where the best two nearly tie.
    noise = np.random.default_rng([sampling.seed, len(tokens)]).gumbel(size=len(scores))
    return int((scores + torch.from_numpy(noise)).argmax())


def penalized(logits: Tensor, fields: Fields, tokens: Tensor, prompt_length: int) -> Tensor:
    scores = logits.clone()
    if penalty := fields.get("repetition_penalty"):
        seen = scores[tokens]
        scores[tokens] = torch.where(seen < 0, seen * penalty, seen / penalty)
    if "frequency_penalty" in fields or "presence_penalty" in fields:
        counts = tokens[prompt_length:].bincount(minlength=len(scores))
        frequency, presence = fields.get("frequency_penalty", 0), fields.get("presence_penalty", 0)
        scores -= counts.float() * frequency + (counts > 0).float() * presence
    if biases := fields.get("logit_bias"):
        scores[[int(token) for token in biases]] += scores.new_tensor(list(biases.values()))
    return scores


def truncated(scores: Tensor, sampling: Sampling) -> Tensor:
    """Apply top-k, top-p and min-p, in that order, to scores whose highest is 0."""
    if 0 < sampling.top_k < len(scores):
        scores = scores.masked_fill(scores < scores.topk(sampling.top_k).values[-1], -math.inf)
    if 0 < sampling.top_p < 1:
        ranked = torch.from_numpy(np.sort(scores.numpy())).flip(0)  # torch's own sort is far slower
        last = int((ranked.softmax(0).cumsum(0)[:-1] < sampling.top_p).sum())
        scores = scores.masked_fill(scores < ranked[last], -math.inf)
    if min_p := sampling.fields.get("min_p"):
        scores = scores.masked_fill(scores < math.log(min_p), -math.inf)
    return scores


def logprobs(logits: Tensor, token: int, top: int) -> list[tuple[int, float]]:
    """Return the token's and then the likeliest, before any penalty or temperature."""
    values = logits.log_softmax(0)
    return [(each, float(values[each])) for each in [token, *values.topk(top).indices.tolist()]]
