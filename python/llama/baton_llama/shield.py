"""Keeps a client's text from becoming the tokens that begin and end a chat's turns."""

import json
import re
import secrets
from collections.abc import Callable, Collection
from functools import cached_property, partial
from itertools import groupby
from typing import Any

from tokenizers import Tokenizer
from transformers import PreTrainedTokenizerFast

from .reply import MARKERS

MAX_DEPTH = 64  # a template may indent, which costs the square of the depth


def any_of(texts: Collection[str]) -> str:
    """Return a pattern that tries what texts begin with only once, since a thousand may begin alike."""
    if "" in texts:
        return ""
    groups = groupby(sorted(texts), lambda text: text[0])
    return (
        f"(?:{'|'.join(re.escape(first) + any_of([text[1:] for text in group]) for first, group in groups)})"
    )


def with_texts(value: Any, change: Callable[[str], str], depth: int = 0) -> Any:  # noqa: ANN401 - any JSON
    if depth > MAX_DEPTH:
        raise ValueError(f"a value is nested more than {MAX_DEPTH} deep")
    match value:
        case str():
            return change(value.encode("utf-16-le", "surrogatepass").decode("utf-16-le", "replace"))
        case list():
            return [with_texts(item, change, depth + 1) for item in value]
        case dict():
            return {
                with_texts(name, change): with_texts(item, change, depth + 1) for name, item in value.items()
            }
    return value


class Shield:
    """Puts a wedge into each marker that a client wrote, which the tokenizer takes out after it has
    looked for markers. So the template's own still count, and the client's are spelt as text.
    """

    def __init__(self, tokenizer: PreTrainedTokenizerFast, template: str) -> None:
        self.tokenizer = tokenizer
        self.wedge = secrets.token_hex(16)
        # Some folders do not call their roles' tokens special. A reply's markers come back in histories.
        self.markers = {
            token.content
            for token in tokenizer.added_tokens_decoder.values()
            if token.special or (token.content in template and re.fullmatch(r"[<\[].+[>\]]", token.content))
        } - {marker.decode() for marker in MARKERS}
        self.starts = re.compile(f"(?={any_of(self.markers)})(.)" if self.markers else "(?!)(.)", re.S)
        signs = {marker[0] for marker in self.markers if not marker[0].isalnum()}
        replies = any_of([marker.decode() for marker in MARKERS])
        self.openers = re.compile(f"(?!{replies}){any_of(signs)}" if signs else "(?!)")

    def cover(self, value: Any) -> Any:  # noqa: ANN401 - any JSON
        """Return a client's JSON as it may be given to the template."""
        return with_texts(value, partial(self.starts.sub, rf"\g<0>{self.wedge}"))

    def blunt(self, value: Any) -> Any:  # noqa: ANN401 - any JSON
        """Return a client's JSON with nothing that could begin a marker, however a template edits it."""
        return with_texts(value, partial(self.openers.sub, "?"))

    def count(self, prompt: str) -> int:
        return len(self.starts.findall(prompt))

    def encode(self, prompt: str) -> list[int]:
        if self.wedge in prompt:
            return list(self.unwedging.encode(prompt, add_special_tokens=False).ids)
        return list(self.tokenizer.encode(prompt, add_special_tokens=False))

    @cached_property
    def unwedging(self) -> Tokenizer:
        description = json.loads(self.tokenizer.backend_tokenizer.to_str())
        for token in description["added_tokens"]:
            token["normalized"] &= token["content"] not in self.markers
        steps = [
            {"type": "Replace", "pattern": {"String": self.wedge}, "content": ""},
            description["normalizer"],
        ]
        normalizer = {"type": "Sequence", "normalizers": [step for step in steps if step]}
        changes = {"normalizer": normalizer, "truncation": None, "padding": None}
        return Tokenizer.from_str(json.dumps(description | changes))
