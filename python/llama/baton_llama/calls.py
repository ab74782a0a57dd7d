"""The JSON of a tool call, which arrives in pieces."""

import json
import re
from collections.abc import Iterator

MEMBERS = ("type", "id", "name", "arguments", "parameters")
OPENING = re.compile(rb'\s*\{\s*"(?:%s)"' % "|".join(MEMBERS).encode())
"""What any call begins with."""
HEAD = re.compile(
    rb'\s*\{\s*(?:"type":\s*"function",\s*)?"name":\s*"([^"]+)",\s*"(?:arguments|parameters)":\s*(?=\{)'
)
"""The usual beginning, after which the arguments can be passed on as they come."""

PUNCTUATION = re.compile(r"\s*[{:,]\s*")


class Braces:
    """Finds the end of an object, and looks at each byte only once."""

    def __init__(self) -> None:
        self.depth = 0
        self.in_string = False
        self.escaped = False

    def end_in(self, data: bytes) -> int | None:
        """Take the object's next bytes. If it ends in them, return how many are its own."""
        for count, byte in enumerate(data, 1):
            if self.escaped:
                self.escaped = False
            elif byte == ord('"'):
                self.in_string = not self.in_string
            elif self.in_string:
                self.escaped = byte == ord("\\")
            elif byte == ord("{"):
                self.depth += 1
            elif byte == ord("}"):
                self.depth -= 1
                if self.depth == 0:
                    return count
        return None


def whole_call(data: bytes) -> tuple[bytes, bytes] | None:
    """Return the name and the arguments, as the model spelt them, of an object that is a call."""
    try:
        text = data.decode()
        call, spelt = json.loads(text), dict(spelt_members(text))
        key = "arguments" if "arguments" in call else "parameters"
        name, arguments = call.get("name"), call.get(key) or {}
        if not isinstance(name, str) or not isinstance(arguments, dict | str) or call.keys() - MEMBERS:
            return None
        if isinstance(arguments, dict):
            arguments = spelt[key] if arguments else "{}"
        return name.encode(), arguments.encode()
    except (ValueError, RecursionError):
        return None


def spelt_members(text: str) -> Iterator[tuple[str, str]]:
    """Encoding a value again could change its numbers."""
    decoder, at, name = json.JSONDecoder(), 0, None
    while gap := PUNCTUATION.match(text, at):
        value, at = decoder.raw_decode(text, gap.end())
        if name is not None:
            yield name, text[gap.end() : at]
        name = value if name is None else None
