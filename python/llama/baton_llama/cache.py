"""What a stage keeps for one generation, and how tokens and tensors become bytes."""

import math
from dataclasses import dataclass

import torch
from torch import Tensor

from baton_engine import Sampling, State

TOKEN_BYTES = 4
BLOCK = 32
"""A cache grows by multiples of this many positions, so its heads stay aligned and its last tile is whole."""


@dataclass(frozen=True)
class Layout:
    """The bytes of a position, in an activation or a state: its token, and then a tensor.

    The token goes along because penalties need the past tokens at the last stage.
    """

    shape: tuple[int, ...]
    dtype: torch.dtype

    @property
    def size(self) -> int:
        return TOKEN_BYTES + math.prod(self.shape) * self.dtype.itemsize

    def pack(self, tokens: Tensor, values: Tensor) -> bytes:
        columns = [tokens.unsqueeze(1), values.flatten(1).cpu()]
        return torch.cat([column.contiguous().view(torch.uint8) for column in columns], 1).numpy().tobytes()

    def unpack(self, data: bytes | memoryview) -> tuple[Tensor, Tensor]:
        rows = torch.frombuffer(bytearray(data), dtype=torch.uint8).view(-1, self.size)
        # The copies are aligned, on which the rounding of some kernels depends.
        tokens, values = (part.flatten().clone() for part in rows.tensor_split([TOKEN_BYTES], 1))
        return tokens.view(torch.int32), values.view(self.dtype).view(-1, *self.shape)


class Cache(State):
    """Tokens by position. Keys and values by layer, key or value, head and position."""

    def __init__(self, sampling: Sampling, layout: Layout, device: torch.device) -> None:
        self.sampling = sampling
        self.layout = layout
        self.length = 0
        self.tokens = torch.zeros(0, dtype=torch.int32)
        *outer, width = layout.shape
        self.entries = torch.zeros(*outer, 0, width, dtype=layout.dtype, device=device)

    @torch.inference_mode()
    def append(self, tokens: Tensor) -> None:
        """Add positions, whose keys and values the caller fills in."""
        start, self.length = self.length, self.length + len(tokens)
        if self.length > len(self.tokens):
            more = math.ceil(max(len(tokens), self.length // 4) / BLOCK) * BLOCK
            self.tokens = torch.cat([self.tokens, self.tokens.new_zeros(more)])
            self.entries = torch.constant_pad_nd(self.entries, (0, 0, 0, more))
        self.tokens[start : self.length] = tokens

    def by_position(self, start: int, count: int) -> Tensor:
        return self.entries.movedim(3, 0)[start : start + count]

    def export(self, start: int, count: int) -> bytes:
        return self.layout.pack(self.tokens[start : start + count], self.by_position(start, count))

    @torch.inference_mode()
    def extend(self, data: memoryview, count: int) -> None:
        if count == 0:
            return
        tokens, entries = self.layout.unpack(data)
        self.append(tokens)
        self.by_position(self.length - count, count).copy_(entries)
