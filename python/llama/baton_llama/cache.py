"""What a stage keeps for one generation, and how tokens and tensors become bytes."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

import torch
from torch import Tensor

from baton_engine import Sampling, State

TOKEN_BYTES = 4
BLOCK = 32
"""A cache grows by multiples of this many positions, so its heads stay aligned and its last tile is whole."""
PAGE = 128
"""The positions that caches share as a whole."""

Page = tuple[Tensor, ...]
"""Their keys and values, for each layer. Nothing changes a page."""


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
    """Tokens by position. Keys and values by layer, key or value, head and position.

    The first positions may be in pages, which other caches have too. entries has the rest.
    """

    def __init__(self, sampling: Sampling, layout: Layout, device: torch.device) -> None:
        self.sampling = sampling
        self.layout = layout
        self.length = 0
        self.tokens = torch.zeros(0, dtype=torch.int32)
        self.pages: list[Page] = []
        *outer, width = layout.shape
        self.entries = torch.zeros(*outer, 0, width, dtype=layout.dtype, device=device)

    @property
    def shared(self) -> int:
        """The positions that are in pages."""
        return len(self.pages) * PAGE

    @torch.inference_mode()
    def append(self, tokens: Tensor) -> None:
        """Add positions, whose keys and values the caller fills in."""
        start, self.length = self.length, self.length + len(tokens)
        if self.length > len(self.tokens):
            more = math.ceil(max(len(tokens), (self.length - self.shared) // 4) / BLOCK) * BLOCK
            self.tokens = torch.cat([self.tokens, self.tokens.new_zeros(more)])
            self.entries = torch.constant_pad_nd(self.entries, (0, 0, 0, more))
        self.tokens[start : self.length] = tokens

    @torch.inference_mode()
    def fork(self, count: int, sampling: Sampling) -> "Cache":
        """Return a cache of the first count positions. They move into pages, if they are not yet."""
        if (own := count - self.shared) > 0:
            pages = [page.clone().unbind() for page in self.entries.narrow(3, 0, own).split(PAGE, 3)]
            self.pages, self.entries = self.pages + pages, self.entries[:, :, :, own:].clone()
        fork = Cache(sampling, self.layout, self.entries.device)
        fork.length, fork.tokens, fork.pages = count, self.tokens[:count].clone(), self.pages[: count // PAGE]
        return fork

    def export(self, start: int, count: int) -> bytes:
        end = start + count
        first = min(start // PAGE, len(self.pages))
        parts = [torch.stack(page) for page in self.pages[first : math.ceil(end / PAGE)]]
        parts.append(self.entries[:, :, :, max(start - self.shared, 0) : max(end - self.shared, 0)])
        skipped = min(start, self.shared) - first * PAGE
        entries = torch.cat(parts, 3).narrow(3, skipped, count)
        return self.layout.pack(self.tokens[start:end], entries.movedim(3, 0))

    @torch.inference_mode()
    def extend(self, data: memoryview, count: int) -> None:
        if count == 0:
            return
        tokens, entries = self.layout.unpack(data)
        self.append(tokens)
        self.entries.narrow(3, self.length - self.shared - count, count).copy_(entries.movedim(0, 3))


class Joiner:
    """Puts one layer of a cache into one tensor, as attention needs it.

    Caches that begin alike take turns in that tensor, so a call copies their pages once for each layer.
    """

    def __init__(self, caches: Iterable[Cache]) -> None:
        self.capacity = max((len(cache.tokens) for cache in caches if cache.pages), default=0)
        self.joined: Tensor | None = None
        self.slot = 0
        self.pages: list[Page] = []

    def join(self, cache: Cache, slot: int) -> Tensor:
        own = cache.entries[slot]
        if not cache.pages:
            return own
        if self.joined is None:
            self.joined = own.new_empty(*own.shape[:2], self.capacity, own.shape[3])
        there = self.pages if slot == self.slot else []
        for number, page in enumerate(cache.pages):
            if number >= len(there) or there[number] is not page:
                self.joined.narrow(2, number * PAGE, PAGE).copy_(page[slot])
        self.joined.narrow(2, cache.shared, own.shape[2]).copy_(own)
        self.slot, self.pages = slot, cache.pages
        return self.joined
