"""Splits a reply into reasoning, text and tool calls, as its tokens come.

A reply may begin with <think>...</think>. A call is {"name": "f", "arguments": {...}}, either
between <tool_call> and </tool_call> (Hermes, Qwen) or as the whole reply (Llama 3).
"""

import re
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass

from baton_engine import Delta, DeltaKind, Parser

MARKERS = THINK, END_THINK, CALL, END_CALL = b"<think>", b"</think>", b"<tool_call>", b"</tool_call>"

HEAD = re.compile(
    rb'\s*\{\s*(?:"type":\s*"function",\s*)?"name":\s*"([^"]+)",\s*"(?:arguments|parameters)":\s*(?=\{)'
)
MAX_HEAD_BYTES = 256  # what has not named a tool by then is text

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


class ReplyParser(Parser):
    """Each state takes what it can from the pending bytes, and may then name the next state."""

    def __init__(self, expected: Expected, token_bytes: Callable[[int], bytes]) -> None:
        self.expected = expected
        self.token_bytes = token_bytes
        self.pending = expected.begun
        self.state: State = self.opening if expected.reasoning else self.answer
        self.after_marker = False
        self.ended = False
        self.depth = 0
        self.in_string = False
        self.escaped = False

    def start(self, prompt: Sequence[int]) -> None:
        """Some templates open the reasoning themselves."""
        if b"".join(map(self.token_bytes, prompt[-16:])).rstrip().endswith(THINK):
            self.state = self.reasoning
            self.after_marker = True

    def parse(self, token: int) -> Iterator[Delta]:
        self.pending += self.token_bytes(token)
        return self.advance()

    def flush(self) -> Iterator[Delta]:
        self.ended = True
        return self.advance()

    def advance(self) -> Iterator[Delta]:
        previous = None
        while self.state != previous:
            previous = self.state
            if self.after_marker:
                self.pending = self.pending.lstrip()
                self.after_marker = not self.pending
            yield from self.state()

    def take(self, kind: DeltaKind, count: int) -> Iterator[Delta]:
        text, self.pending = self.pending[:count], self.pending[count:]
        if text:
            yield Delta(kind, text)

    def may_become(self, marker: bytes) -> bool:
        text = self.pending.lstrip()
        return not self.ended and len(text) < len(marker) and marker.startswith(text)

    def skip(self, marker: bytes) -> bool:
        """Drop a marker, and the white space round it, if that comes next."""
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
        return self.take(kind, len(self.pending[:end].rstrip()))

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
        start = self.pending.index(CALL) + len(CALL) if self.expected.tagged else 0
        match = HEAD.match(self.pending, start, start + MAX_HEAD_BYTES)
        if match and match[1] in self.expected.tools:
            self.pending = self.pending[match.end() :]
            self.state = self.arguments
            yield Delta(DeltaKind.CALL, match[1])
        elif match or self.ended or len(self.pending) >= start + MAX_HEAD_BYTES:
            self.state = self.text_or_call if self.expected.tagged else self.plain_text
            yield from self.take(DeltaKind.TEXT, start)

    def arguments(self) -> Iterator[Delta]:
        for count, byte in enumerate(self.pending, 1):
            self.follow_json(byte)
            if self.depth == 0:
                self.state = self.end if self.expected.one_call else self.closing_brace
                return self.take(DeltaKind.ARGUMENTS, count)
        return self.take(DeltaKind.ARGUMENTS, len(self.pending))

    def follow_json(self, byte: int) -> None:
        if self.escaped:
            self.escaped = False
        elif byte == ord('"'):
            self.in_string = not self.in_string
        elif self.in_string:
            self.escaped = byte == ord("\\")
        else:
            self.depth += (byte == ord("{")) - (byte == ord("}"))

    def closing_brace(self) -> Iterator[Delta]:
        if not self.may_become(b"}"):
            self.skip(b"}")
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
