"""Keeps the processor and the number of threads from changing any bit of an exact model's results."""

import os
import platform
import sys
from collections.abc import Callable
from typing import TypeVar

import torch

Result = TypeVar("Result")

X86_LIMITS = {"avx2": ("AVX2", "AVX2"), "avx512": ("ALL", "AUTO")}
"""How oneDNN and MKL spell each instruction set."""


def own_cpu() -> str:
    """Return the instruction set that torch uses here. It is settled by the first call of any kernel."""
    return str(torch.backends.cpu.get_cpu_capability()).lower().replace(" ", "-")


def pin_cpu(wanted: str | None) -> str:
    """Limit the libraries to an instruction set before they compute anything, and return its name.

    Nearly every x86 machine has AVX2, so with that they all name the same version of the model.
    """
    if platform.machine().lower() not in ("x86_64", "amd64"):
        return wanted or own_cpu()
    cpu = wanted or "avx2"
    supported = {"avx2": torch.cpu._is_avx2_supported(), "avx512": torch.cpu._is_avx512_supported()}
    if supported.get(cpu):  # a gateway needs no such processor, and a stage is refused when it loads
        onednn, mkl = X86_LIMITS[cpu]
        os.environ.update(ATEN_CPU_CAPABILITY=cpu, ONEDNN_MAX_CPU_ISA=onednn, MKL_CBWR=mkl)
    return cpu


def on_one_thread(compute: Callable[[], Result]) -> Result:
    """Return the result that any number of threads must give."""
    threads = torch.get_num_threads()
    torch.set_num_threads(1)
    try:
        return compute()
    finally:
        torch.set_num_threads(threads)


def give_up_threads() -> None:
    """Go on with one, since a library splits some sum among them."""
    print(f"using 1 thread, since {torch.get_num_threads()} round differently here", file=sys.stderr)
    torch.set_num_threads(1)
