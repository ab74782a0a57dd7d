"""What a stage keeps for one generation, and how tokens and tensors become bytes."""

import math
from dataclasses import dataclass

import torch
from torch import Tensor

from baton_engine import Sampling, State

TOKEN_BYTES = 4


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
    """Tokens by position. Keys and values by position, layer, key or value, and head."""

    def __init__(self, sampling: Sampling, layout: Layout, device: torch.device) -> None:
        self.sampling = sampling
        self.layout = layout
        self.length = 0
        self.tokens = torch.zeros(0, dtype=torch.int32)
        self.entries = torch.zeros(0, *layout.shape, dtype=layout.dtype, device=device)

    @torch.inference_mode()
    def append(self, tokens: Tensor) -> None:
        """Add positions, whose keys and values the caller fills in."""
        start, self.length = self.length, self.length + len(tokens)
        if self.length > len(self.tokens):
            more = max(len(tokens), self.length // 4)
            self.tokens = torch.cat([self.tokens, self.tokens.new_zeros(more)])
            self.entries = torch.cat([self.entries, self.entries.new_zeros(more, *self.layout.shape)])
        self.tokens[start : self.length] = tokens

    def export(self, start: int, count: int) -> bytes:
        return self.layout.pack(self.tokens[start : start + count], self.entries[start : start + count])

    @torch.inference_mode()
    def extend(self, data: memoryview, count: int) -> None:
        if count == 0:
            return
        tokens, entries = self.layout.unpack(data)
        self.append(tokens)
        self.entries[self.length - count : self.length] = entries
