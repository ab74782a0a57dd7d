"""Matrix products on a CPU, in which a row's bits do not depend on the other rows of its batch.

A library chooses its order of additions by the shape of a product, and never by the values. So rows are
multiplied only in tiles of a few heights, which are seen to round alike when the weights are loaded.
"""

from functools import cache

import torch
from torch import Tensor, nn

from .rounding import give_up_threads, on_one_thread

HEIGHTS = (1, 2, 4, 8, 16, 32, 48, 64, 128)
STANDARD_HEIGHT = 8  # the others must match it; alone, it serves both one stream and a prompt fairly well


class Product:
    """A weight in oneDNN's layout, where it has one. torch's own product lays it out again in every call."""

    def __init__(self, weight: Tensor) -> None:
        self.weight = weight
        if can_pack(weight.dtype):
            self.weight = torch.ops.mkldnn._reorder_linear_weight(weight, STANDARD_HEIGHT)

    def __call__(self, rows: Tensor) -> Tensor:
        if not self.weight.is_mkldnn:
            return nn.functional.linear(rows, self.weight)
        product: Tensor = torch.ops.mkldnn._linear_pointwise.default(rows, self.weight, None, "none", [], "")
        return product


def can_pack(dtype: torch.dtype) -> bool:
    if not torch.backends.mkldnn.is_available():
        return False
    if dtype == torch.bfloat16:
        return bool(torch.ops.mkldnn._is_mkldnn_bf16_supported())
    return dtype == torch.float32


@cache
def like_heights(shape: torch.Size, dtype: torch.dtype, threads: int) -> tuple[int, ...]:
    """Return the heights of tile in which every row is rounded in the same way, on one thread or more.

    There are none if the threads round even the standard tile differently.
    """
    row, weight = cancelling(shape, dtype)
    product = on_one_thread(lambda: Product(weight))

    def multiply(height: int, by: Product = product) -> Tensor:
        return by(row.repeat(height, 1))

    results = on_one_thread(lambda: {height: multiply(height) for height in HEIGHTS})
    alike = tuple(height for height in HEIGHTS if (results[height] == results[STANDARD_HEIGHT][0]).all())
    alike = alike if STANDARD_HEIGHT in alike else (1,)
    if threads == 1:
        return alike
    threaded = Product(weight)  # its layout may depend on them
    alike = tuple(height for height in alike if torch.equal(multiply(height, threaded), results[height]))
    return alike if STANDARD_HEIGHT in alike or alike == (1,) else ()


def usable_heights(weight: Tensor) -> tuple[int, ...]:
    if not like_heights(weight.shape, weight.dtype, torch.get_num_threads()):
        give_up_threads()
    return like_heights(weight.shape, weight.dtype, torch.get_num_threads())


def cancelling(shape: torch.Size, dtype: torch.dtype) -> tuple[Tensor, Tensor]:
    """Return a row and a weight whose product is 0, so that all that is computed is rounding error.

    With ordinary values, the last rounding to 16 bits would hide a different order of additions.
    """
    outputs, inputs = shape
    random = torch.Generator().manual_seed(0)
    half = torch.randn(65, inputs // 2, generator=random, dtype=torch.float32) * 16
    signs = torch.tensor([1] + [-1] * 64).unsqueeze(1)
    terms = torch.cat([half, half * signs, half.new_zeros(65, inputs % 2)], 1)
    terms = terms[:, torch.randperm(inputs, generator=random)].to(dtype)
    return terms[0], terms[1 + torch.arange(outputs) % 64]


class Linear(nn.Module):
    """Takes the place of an nn.Linear."""

    def __init__(self, original: nn.Linear, exact: bool) -> None:
        super().__init__()
        weight = original.weight.detach()
        self.heights = usable_heights(weight) if exact else ()
        self.product = Product(weight)
        self.bias = original.bias

    def forward(self, x: Tensor) -> Tensor:
        """The rows are along the last dimension but one."""
        if not self.heights:
            y = self.product(x)
        elif x.shape[-2] <= self.heights[-1]:
            y = self.multiply_tile(x)
        else:
            y = torch.cat([self.multiply_tile(rows) for rows in x.split(self.heights[-1], -2)], -2)
        return y if self.bias is None else y + self.bias

    def multiply_tile(self, rows: Tensor) -> Tensor:
        count = rows.shape[-2]
        height = next(height for height in self.heights if height >= count)
        # Even a full tile is copied, since rounding may depend on alignment.
        return self.product(torch.constant_pad_nd(rows, (0, 0, 0, height - count))).narrow(-2, 0, count)


class RowByRow(nn.Module):
    """An activation function. torch rounds the elements after a tensor's last whole vector differently."""

    def __init__(self, function: nn.Module) -> None:
        super().__init__()
        self.function = function.forward

    def forward(self, x: Tensor) -> Tensor:
        return torch.stack([self.function(row) for row in x.unbind(-2)], -2)


def for_cpu(module: nn.Module, exact: bool) -> nn.Module:
    """Return a loaded module with this file's parts in the place of transformers'."""
    if isinstance(module, nn.Linear):
        return Linear(module, exact)
    for name, child in module.named_children():
        setattr(module, name, RowByRow(child) if exact and name == "act_fn" else for_cpu(child, exact))
    return module
