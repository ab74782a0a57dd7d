"""An engine that declares fields, for testing them. Its tokens are digits of a running sum."""

import json
import struct
import sys
from collections.abc import Iterator, Sequence
from typing import Any

from baton_engine import (
    Delta,
    DeltaKind,
    Engine,
    Fields,
    Message,
    Model,
    Parser,
    Sampling,
    Spec,
    State,
    Step,
    serve,
)

DIGITS = b"0123456789"


class Sums(State):
    def __init__(self, fields: Fields) -> None:
        self.fields = fields
        self.data = bytearray()

    def export(self, start: int, count: int) -> bytearray:
        return self.data[start : start + count]

    def extend(self, data: memoryview, count: int) -> None:
        self.data += data

    def close(self) -> None:
        if "--bad-close" in sys.argv:
            raise RuntimeError("it cannot be freed")


class Call(Parser):
    """Calls the first tool with the prompt's length and all the digits, each numbered."""

    def __init__(self, name: str) -> None:
        self.name = name.encode()
        self.count = self.prompt_length = 0

    def start(self, prompt: Sequence[int]) -> None:
        self.prompt_length = len(prompt)

    def parse(self, token: int) -> Iterator[Delta]:
        if self.count == 0:
            yield Delta(DeltaKind.REASONING, b"Hm.")
            yield Delta(DeltaKind.CALL, self.name)
            yield Delta(DeltaKind.ARGUMENTS, b'{"prompt":%d' % self.prompt_length)
        self.count += 1
        yield Delta(DeltaKind.ARGUMENTS, b',"%d":%c' % (self.count, DIGITS[token]))

    def flush(self) -> Iterator[Delta]:
        if self.count:
            yield Delta(DeltaKind.ARGUMENTS, b"}")


class Adder(Engine[Sums]):
    def new_state(self, sampling: Sampling) -> Sums:
        return Sums(sampling.fields)

    def run(self, batch: Sequence[Step[Sums]]) -> None:
        for step in batch:
            sums, fields = step.state.data, step.state.fields
            for i, (given,) in enumerate(struct.iter_unpack("<I", step.inputs)):
                sums.append((sum(sums[-2:]) + DIGITS[given] + len(sums)) % 251)
                token = sums[-1] % 10
                struct.pack_into("<I", step.outputs, 4 * i, token)
                if fields.get("logprobs"):
                    step.set_logprobs(i, [(token, -sums[-1] / 256)] * (1 + fields.get("top_logprobs", 0)))


class Caller(Model):
    def spec(self) -> Spec:
        return Spec(
            name="caller",
            settings="no weights",
            activation_bytes=4,
            state_bytes=1,
            max_positions=9999,
            vocabulary=len(DIGITS),
            fields=("tools", "logprobs", "top_logprobs"),
        )

    def load(self, stage: int) -> Adder:
        return Adder()

    def encode(self, text: str) -> list[int]:
        return [byte % 10 for byte in text.encode()]

    def encode_chat(self, messages: Sequence[Message]) -> list[int]:
        return self.encode("".join(message.content for message in messages))

    def encode_request(self, messages: Sequence[dict[str, Any]], fields: Fields) -> list[int]:
        return self.encode(json.dumps([messages, fields.get("tools")]))

    def token_bytes(self, token: int) -> bytes:
        return DIGITS[token : token + 1]

    def check_fields(self, fields: Fields) -> None:
        if len(fields.get("tools", ())) > 1:
            raise ValueError("tools: one is enough")

    def new_parser(self, fields: Fields) -> Parser | None:
        return Call(fields["tools"][0]["function"]["name"]) if "tools" in fields else None


if __name__ == "__main__":
    serve(lambda _: Caller())
