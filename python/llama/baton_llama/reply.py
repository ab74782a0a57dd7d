"""Splits a reply into reasoning, text and tool calls, as its tokens come.

A reply may begin with <think>...</think>. A call is {"name": "f", "arguments": {...}}, either
between <tool_call> and </tool_call> (Hermes, Qwen) or as the whole reply (Llama 3).
"""

import re
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass

from baton_engine import Delta, DeltaKind, Parser

from .calls import HEAD, OPENING, Braces, whole_call

MARKERS = THINK, END_THINK, CALL, END_CALL = b"<think>", b"</think>", b"<tool_call>", b"</tool_call>"

# The most that is held back. What is still undecided by then is text.
MAX_HEAD_BYTES = 256
MAX_SPACE_BYTES = 256
MAX_CALL_BYTES = 128 << 10  # of a call that does not begin with its name

BLANK_LINES = re.compile(rb"\A\s*\n")

State = Callable[[], Iterator[Delta]]


@dataclass(frozen=True, kw_only=True)
class Expected:
    """What a reply may have."""

    reasoning: bool = False
    tools: Collection[bytes] = ()
    tagged: bool = True
    """Calls are between tags."""
    one_call: bool = False
    begun: bytes = b""
    """The start of a forced call, which was in the prompt."""
    first_space: bool = False
    """The tokenizer begins a text with a space, which is no part of it."""


class ReplyParser(Parser):
    """Each state takes what it can from the pending bytes, and may then name the next state."""

    def __init__(self, expected: Expected, token_bytes: Callable[[int], bytes]) -> None:
        self.expected = expected
        self.token_bytes = token_bytes
        self.pending = expected.begun
        self.state: State = self.opening if expected.reasoning else self.answer
        self.first_space = expected.first_space and not expected.begun
        self.after_marker = False
        self.has_text = False
        self.after_call = False
        self.ended = False
        self.braces = Braces()
        self.followed = 0  # how much of pending the braces have seen

    def start(self, prompt: Sequence[int]) -> None:
        """Some templates open the reasoning themselves. What comes before a special token is the user's."""
        tail = b"".join(self.token_bytes(token) or b"\0" for token in prompt[-16:])
        if self.expected.reasoning and tail.rstrip().endswith(THINK):
            self.state = self.reasoning
            self.after_marker = True

    def parse(self, token: int) -> Iterator[Delta]:
        self.pending += self.token_bytes(token)
        if self.first_space and self.pending:
            self.pending, self.first_space = self.pending.removeprefix(b" "), False
        return self.advance()

    def flush(self) -> Iterator[Delta]:
        self.ended = True
        return self.advance()

    def advance(self) -> Iterator[Delta]:
        previous = None
        while self.state != previous:
            previous = self.state
            if self.after_marker and self.is_blank():
                return
            if self.after_marker:  # the first line keeps its indentation
                self.pending, self.after_marker = BLANK_LINES.sub(b"", self.pending), False
            yield from self.state()

    def is_blank(self) -> bool:
        return len(self.pending) <= MAX_SPACE_BYTES and not self.pending.strip()

    def take(self, kind: DeltaKind, count: int) -> Iterator[Delta]:
        text, self.pending = self.pending[:count], self.pending[count:]
        if text and kind == DeltaKind.TEXT:
            text = b"\n" + text if self.has_text and self.after_call else text  # a call stood between them
            self.has_text, self.after_call = True, False
        if text:
            yield Delta(kind, text)

    def may_become(self, marker: bytes) -> bool:
        text = self.pending.lstrip()
        is_start = len(text) < len(marker) and marker.startswith(text)
        return is_start and not self.ended and len(self.pending) - len(text) <= MAX_SPACE_BYTES

    def skip(self, marker: bytes) -> bool:
        """Drop a marker, the white space before it and the blank lines after it, if that comes next."""
        found = self.pending.lstrip().startswith(marker)
        if found:
            self.pending = self.pending.lstrip().removeprefix(marker)
            self.after_marker = True
        return found

    def take_until(self, kind: DeltaKind, marker: bytes) -> Iterator[Delta]:
        """Take all that cannot be part of a marker, or of the white space before it."""
        end = self.pending.find(marker)
        if end < 0 and self.ended:
            return self.take(kind, len(self.pending))
        if end < 0:
            end = len(self.pending) - max(n for n in range(len(marker)) if self.pending.endswith(marker[:n]))
        return self.take(kind, max(len(self.pending[:end].rstrip()), end - MAX_SPACE_BYTES))

    def opening(self) -> Iterator[Delta]:
        if not self.may_become(THINK):
            self.state = self.reasoning if self.skip(THINK) else self.answer
        yield from ()

    def reasoning(self) -> Iterator[Delta]:
        yield from self.take_until(DeltaKind.REASONING, END_THINK)
        if self.skip(END_THINK):
            self.state = self.answer

    def answer(self) -> Iterator[Delta]:
        if not self.expected.tools:
            self.state = self.plain_text
        elif self.expected.tagged:
            self.state = self.text_or_call
        elif not self.may_become(b"{"):
            self.state = self.head if self.pending.lstrip().startswith(b"{") else self.plain_text
        yield from ()

    def plain_text(self) -> Iterator[Delta]:
        return self.take(DeltaKind.TEXT, len(self.pending))

    def text_or_call(self) -> Iterator[Delta]:
        yield from self.take_until(DeltaKind.TEXT, CALL)
        if self.pending.lstrip().startswith(CALL):
            self.state = self.head

    def head(self) -> Iterator[Delta]:
        start = self.call_start()
        match = HEAD.match(self.pending, start, start + MAX_HEAD_BYTES)
        self.braces, self.followed = Braces(), start
        if match and self.may_call(match[1]):
            self.pending = self.pending[match.end() :]
            self.state = self.arguments
            yield self.call(match[1])
        elif match:
            yield from self.no_call()
        elif (
            self.ended or len(self.pending) >= start + MAX_HEAD_BYTES or Braces().end_in(self.pending[start:])
        ):
            if OPENING.match(self.pending, start):
                self.state = self.whole_call
            else:
                yield from self.no_call()

    def whole_call(self) -> Iterator[Delta]:
        """Hold an object whose members come in another order, or lack the arguments."""
        count = self.braces.end_in(self.pending[self.followed :])
        end = self.followed = self.followed + count if count else len(self.pending)
        call = whole_call(self.pending[self.call_start() : end]) if count else None
        if call and self.may_call(call[0]):
            self.pending = self.pending[end:]
            self.state = self.end if self.expected.one_call else self.closing_tag
            yield from (self.call(call[0]), Delta(DeltaKind.ARGUMENTS, call[1]))
        elif count or self.ended or end > MAX_CALL_BYTES:
            yield from self.no_call()

    def call_start(self) -> int:
        return self.pending.index(CALL) + len(CALL) if self.expected.tagged else 0

    def may_call(self, name: bytes) -> bool:
        """A forced call is one whatever it names, since half of it is in the prompt."""
        return name in self.expected.tools or bool(name and self.expected.begun)

    def call(self, name: bytes) -> Delta:
        self.after_call = True
        return Delta(DeltaKind.CALL, name)

    def no_call(self) -> Iterator[Delta]:
        self.state = self.text_or_call if self.expected.tagged else self.plain_text
        return self.take(DeltaKind.TEXT, self.call_start())

    def arguments(self) -> Iterator[Delta]:
        count = self.braces.end_in(self.pending)
        if count:
            self.state = self.end if self.expected.one_call else self.closing_brace
        return self.take(DeltaKind.ARGUMENTS, count or len(self.pending))

    def closing_brace(self) -> Iterator[Delta]:
        if self.pending.lstrip().startswith(b","):
            self.state = self.last_members
        elif not self.may_become(b"}"):
            self.skip(b"}")
            self.state = self.closing_tag
        yield from ()

    def last_members(self) -> Iterator[Delta]:
        """Drop what a call has after its arguments, such as an id."""
        held, tag, _ = self.pending[:MAX_HEAD_BYTES].partition(END_CALL)
        if count := Braces().end_in(b"{" + held):
            self.pending, self.state = self.pending[count - 1 :], self.closing_tag
        elif tag or self.ended:
            self.pending, self.state = self.pending[len(held) :], self.closing_tag
        elif len(held) == MAX_HEAD_BYTES:
            self.state = self.closing_tag
        yield from ()

    def closing_tag(self) -> Iterator[Delta]:
        if self.ended and END_CALL.startswith(self.pending.lstrip()):
            self.state = self.nothing
        elif not self.may_become(END_CALL):
            self.skip(END_CALL)
            self.state = self.text_or_call
        yield from ()

    def end(self) -> Iterator[Delta]:
        self.state = self.nothing
        yield Delta(DeltaKind.END)

    def nothing(self) -> Iterator[Delta]:
        self.pending = b""
        yield from ()
