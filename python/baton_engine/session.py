"""One connection from baton. docs/engines.md describes the protocol."""

import dataclasses
import json
import socket
import struct
import traceback
from collections.abc import Callable, Sequence
from typing import Any

from .model import (
    Buffer,
    Engine,
    EngineLostError,
    Message,
    Model,
    Sampling,
    Spec,
    State,
    Step,
    StepError,
)

PROTOCOL = 1
TOKEN_BYTES = 4
MAX_BODY_BYTES = 1 << 30

HEADER = struct.Struct("<cI")
NUMBER = struct.Struct("<I")
PAIR = struct.Struct("<II")
NEW_STATE = struct.Struct("<QIddIQ")
STEP = struct.Struct("<QIII")
EXPORT = struct.Struct("<QII")
IMPORT = struct.Struct("<QI")
CLOSE = struct.Struct("<Q")

DONE, ERROR, STEP_ERROR, LOST = b"d", b"e", b"s", b"l"

ModelFactory = Callable[[int], Model]
"""Makes a model that is cut into the given number of stages, or raises ValueError."""


class ReplyError(Exception):
    """A failure that the protocol has a reply for, and that needs no traceback."""

    def __init__(self, kind: bytes, body: bytes) -> None:
        self.kind = kind
        self.body = body


def refusal(reason: object) -> ReplyError:
    return ReplyError(ERROR, utf8(reason))


def utf8(message: object) -> bytes:
    return str(message).encode(errors="replace")


class Session:
    """The model, engines and states that one connection has asked for."""

    model: Model
    spec: Spec
    stages: int

    def __init__(self, make_model: ModelFactory) -> None:
        self.make_model = make_model
        self.engines: dict[int, Engine[Any]] = {}
        self.states: dict[int, State] = {}
        self.handlers: dict[bytes, Callable[[memoryview], Buffer | None]] = {
            b"D": self.describe,
            b"V": self.vocabulary,
            b"T": self.encode,
            b"M": self.encode_chat,
            b"L": self.load,
            b"N": self.new_state,
            b"R": self.run,
            b"E": self.export,
            b"I": self.extend,
            b"C": self.close_state,
        }

    def serve(self, connection: socket.socket) -> None:
        """Answer requests until baton hangs up."""
        try:
            self.answer_requests(connection)
        except ConnectionError:
            pass  # baton died during a call
        finally:
            for state in self.states.values():
                state.close()

    def answer_requests(self, connection: socket.socket) -> None:
        with connection.makefile("rb", buffering=1 << 16) as reader:
            while len(header := reader.read(HEADER.size)) == HEADER.size:
                kind, size = HEADER.unpack(header)
                if size > MAX_BODY_BYTES:
                    return
                body = reader.read(size)
                if len(body) < size:
                    return
                kind, reply = self.answer(kind, memoryview(body))
                connection.sendall(HEADER.pack(kind, len(reply)) + reply)

    def answer(self, kind: bytes, body: memoryview) -> tuple[bytes, Buffer]:
        """Return the kind and the body of the reply."""
        if kind not in self.handlers:
            return ERROR, utf8(f"protocol {PROTOCOL} has no request {kind!r}")
        try:
            return DONE, self.handlers[kind](body) or b""
        except ReplyError as error:
            return error.kind, error.body
        except EngineLostError as error:
            traceback.print_exc()
            return LOST, utf8(error)
        except Exception as error:
            traceback.print_exc()
            return ERROR, utf8(f"{type(error).__name__}: {error}")

    def describe(self, body: memoryview) -> Buffer:
        greeting = json.loads(bytes(body))
        if greeting["protocol"] != PROTOCOL:
            raise refusal(f"baton speaks protocol {greeting['protocol']}, and baton_engine {PROTOCOL}")
        self.stages = greeting["stages"]
        try:
            self.model = self.make_model(self.stages)
        except ValueError as error:
            raise refusal(error) from error
        self.spec = self.model.spec()
        return json.dumps(dataclasses.asdict(self.spec)).encode()

    def vocabulary(self, _: memoryview) -> Buffer:
        texts = map(self.model.token_bytes, range(self.spec.vocabulary))
        return b"".join(NUMBER.pack(len(text)) + text for text in texts)

    def encode(self, body: memoryview) -> Buffer:
        return pack_tokens(lambda: self.model.encode(str(body, "utf-8")))

    def encode_chat(self, body: memoryview) -> Buffer:
        messages = [Message(**fields) for fields in json.loads(bytes(body))]
        return pack_tokens(lambda: self.model.encode_chat(messages))

    def load(self, body: memoryview) -> Buffer:
        (stage,) = NUMBER.unpack(body)
        engine = self.model.load(stage)
        self.engines[stage] = engine
        return PAIR.pack(engine.limits.steps, engine.limits.positions)

    def new_state(self, body: memoryview) -> None:
        state, stage, temperature, top_p, top_k, seed = NEW_STATE.unpack(body)
        self.states[state] = self.engines[stage].new_state(Sampling(temperature, top_p, top_k, seed))

    def run(self, body: memoryview) -> Buffer:
        stage, steps = PAIR.unpack_from(body)
        in_bytes = TOKEN_BYTES if stage == 0 else self.spec.activation_bytes
        out_bytes = TOKEN_BYTES if stage == self.stages - 1 else self.spec.activation_bytes
        inputs_at = PAIR.size + steps * STEP.size
        inputs = body[inputs_at:]
        outputs = memoryview(bytearray(len(inputs) // in_bytes * out_bytes))

        batch = []
        start = 0
        for state, position, count, prompt_length in STEP.iter_unpack(body[PAIR.size : inputs_at]):
            end = start + count
            step_inputs = inputs[start * in_bytes : end * in_bytes]
            step_outputs = outputs[start * out_bytes : end * out_bytes]
            batch.append(Step(self.states[state], position, count, prompt_length, step_inputs, step_outputs))
            start = end

        try:
            self.engines[stage].run(batch)
        except StepError as error:
            raise ReplyError(STEP_ERROR, bytes(outputs) + NUMBER.pack(error.index) + utf8(error)) from error
        return outputs

    def export(self, body: memoryview) -> Buffer:
        state, start, count = EXPORT.unpack(body)
        return bytes(self.states[state].export(start, count))  # a view's len() may not count bytes

    def extend(self, body: memoryview) -> None:
        state, count = IMPORT.unpack_from(body)
        self.states[state].extend(body[IMPORT.size :], count)

    def close_state(self, body: memoryview) -> None:
        (state,) = CLOSE.unpack(body)
        self.states.pop(state).close()


def pack_tokens(encode: Callable[[], Sequence[int]]) -> bytes:
    try:
        tokens = encode()
    except ValueError as error:
        raise refusal(error) from error
    return struct.pack(f"<{len(tokens)}I", *tokens)
