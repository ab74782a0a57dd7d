"""Attention of each generation to its own cache. A batch is one sequence with no padding."""

import math
from collections.abc import Sequence

import torch
from torch import Tensor, nn
from transformers import AttentionInterface

from .cache import BLOCK, Cache, Joiner

TILE = 4
"""The positions that attend together in an exact model. More speeds up prompts, and slows decoding."""


class Window:
    """A generation's positions in one call, widened to whole tiles.

    In an exact model tiles begin at multiples of TILE. So a position always has the same row in a product
    of the same shape, however its prompt was cut. Later keys get a weight of 0, whether they are there yet
    or not.
    """

    def __init__(self, cache: Cache, count: int, group: int, exact: bool, joiner: Joiner) -> None:
        """The positions are the cache's last. A group is the query heads that share a head of keys."""
        self.cache, self.joiner = cache, joiner
        self.start, self.count = cache.length - count, count
        self.tile = TILE if exact else count
        self.before, self.after = (self.start % TILE, -cache.length % TILE) if exact else (0, 0)
        end = cache.length + self.after
        self.ends = range(self.start - self.before + self.tile, end + 1, self.tile)
        mask = cache.entries.new_full((self.tile, end), -math.inf).triu(end - self.tile + 1).repeat(group, 1)
        self.masks = [mask[:, -each:] for each in self.ends]

    def attend(self, slot: int, queries: Tensor, added: Tensor, scale: float) -> Tensor:
        """Store a layer's new keys and values. Queries and the result are by position and head."""
        self.cache.entries[slot].narrow(2, self.start - self.cache.shared, self.count).copy_(added)
        entries = self.joiner.join(self.cache, slot)
        keys, values = entries[:1], entries[1:]
        _, heads, width = queries.shape
        padded = torch.constant_pad_nd(queries, (0, 0, 0, 0, self.before, self.after))
        # A group's heads become rows of one product, which reads their keys once.
        tiles = padded.reshape(-1, self.tile, heads, width).transpose(1, 2)
        tiles = tiles.contiguous().view(len(self.ends), 1, keys.shape[1], -1, width)
        outputs = [
            nn.functional.scaled_dot_product_attention(
                tile.clone(), keys.narrow(2, 0, end), values.narrow(2, 0, end), mask, scale=scale
            )
            for tile, end, mask in zip(tiles.unbind(), self.ends, self.masks, strict=True)
        ]
        by_position = torch.cat(outputs).reshape(-1, heads, self.tile, width).transpose(1, 2).flatten(0, 1)
        return by_position.narrow(0, self.before, self.count)


def attend(
    _module: nn.Module,
    queries: Tensor,
    keys: Tensor,
    values: Tensor,
    _mask: None,
    *,
    windows: Sequence[Window],
    slot: int,
    scaling: float,
    **_: object,
) -> tuple[Tensor, None]:
    counts = [window.count for window in windows]
    asked = queries[0].transpose(0, 1).split_with_sizes(counts)
    added = torch.cat([keys, values]).split_with_sizes(counts, 2)
    outputs = [
        window.attend(slot, query, new, scaling)
        for window, query, new in zip(windows, asked, added, strict=True)
    ]
    return torch.cat(outputs).unsqueeze(0), None


AttentionInterface.register("baton", attend)


class Rotations:
    """RoPE's cosines and sines. They are computed once, in fixed blocks, so they never round differently."""

    def __init__(self, rotary: nn.Module, dtype: torch.dtype, device: torch.device) -> None:
        self.rotary = rotary.to(device)
        self.example = torch.zeros(0, dtype=dtype, device=device)
        self.by_position: list[Tensor] = []

    def at(self, positions: Sequence[int]) -> tuple[Tensor, ...]:
        for start in range(len(self.by_position), max(positions) + 1, BLOCK):
            block = torch.arange(start, start + BLOCK, device=self.example.device)
            self.by_position += torch.stack(self.rotary(self.example, block.unsqueeze(0))).unbind(2)
        return torch.stack([self.by_position[position] for position in positions], 2).unbind()
