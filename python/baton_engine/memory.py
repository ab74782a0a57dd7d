"""The memory that a connection shares with baton. docs/engine-protocol.md describes it."""

import mmap
import os
import sys
import tempfile
import weakref
from typing import BinaryIO, NamedTuple

SHARED_BYTES = 256 << 20
"""The most that baton uses. Only the pages that calls touch take memory."""


class Payloads(NamedTuple):
    """The opaque bytes of a request, and the place for those of its reply."""

    inputs: memoryview
    outputs: memoryview


class SharedMemory:
    """A file that is on offer to baton whenever the engine holds no view of it."""

    def __init__(self) -> None:
        self.file = nameless_file()
        self.empty = nameless_file()  # offering this takes the other back
        self.file.truncate(SHARED_BYTES)
        self.mapping = mmap.mmap(self.file.fileno(), SHARED_BYTES)
        self.own_references = sys.getrefcount(self.mapping)
        self.offered = self.empty
        self.held_by_child = False
        memories.add(self)

    def lend(self, in_bytes: int, out_at: int, out_bytes: int) -> Payloads:
        view = memoryview(self.mapping)
        return Payloads(view[:in_bytes].toreadonly(), view[out_at : out_at + out_bytes])

    def is_held(self) -> bool:
        """Every view, and every array or tensor made from one, leads to a reference to the mapping."""
        return self.held_by_child or sys.getrefcount(self.mapping) > self.own_references

    def update_offer(self) -> BinaryIO | None:
        """Return any file that must go with the next reply, so that baton never writes under a kept view."""
        offer = self.empty if self.is_held() else self.file
        if offer is self.offered:
            return None
        self.offered = offer
        return offer

    def close(self) -> None:
        """The mapping goes with its last reference."""
        self.file.close()
        self.empty.close()


memories: weakref.WeakSet[SharedMemory] = weakref.WeakSet()


def note_fork() -> None:
    """A forked worker inherits the views that exist, and nothing tells when it is done with them."""
    for memory in memories:
        memory.held_by_child = memory.is_held()


os.register_at_fork(before=note_fork)


def share_memory() -> SharedMemory | None:
    """Return None where the socket has to do, as under a limit on the size of files."""
    if sys.implementation.name != "cpython":
        return None  # others do not count references
    try:
        return SharedMemory()
    except OSError as error:
        print(f"Large calls will be slower, because there is no shared memory: {error}", file=sys.stderr)
        return None


def nameless_file() -> BinaryIO:
    if hasattr(os, "memfd_create"):
        return os.fdopen(os.memfd_create("baton-engine"), "r+b", buffering=0)
    return tempfile.TemporaryFile(buffering=0)
