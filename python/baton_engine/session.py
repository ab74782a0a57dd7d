"""One connection from baton. docs/engine-protocol.md describes the protocol."""

import contextlib
import dataclasses
import json
import socket
import struct
import threading
import traceback
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from .memory import Payloads, SharedMemory, share_memory
from .model import (
    Buffer,
    Engine,
    EngineLostError,
    Message,
    Model,
    Parser,
    Sampling,
    Spec,
    State,
    Step,
    StepError,
)
from .sockets import own

PROTOCOL = 1
OPTIONAL = (
    "fields",
    "state_fields",
    "longest_call",
    "no_export",
    "never_sleeps",
    "token_names",
    "notes",
    "parses",
)
"""The members of a description that are left out unless they are set."""
TOKEN_BYTES = 4
MAX_BODY_BYTES = 1 << 30
JOIN_BYTES = 1 << 17  # a longer body costs more to copy behind its header than to write apart

HEADER = struct.Struct("<cI")
NUMBER = struct.Struct("<I")
PAIR = struct.Struct("<II")
NEW_STATE = struct.Struct("<QIddIQ")
FORK = struct.Struct("<QI")
STEP = struct.Struct("<QIII")
EXPORT = struct.Struct("<QII")
IMPORT = struct.Struct("<QI")
ID = struct.Struct("<Q")
OPEN_PARSER = struct.Struct("<QI")
RECORD = struct.Struct("<III")
SHARED = struct.Struct("<IIIc")

DONE, ERROR, STEP_ERROR, LOST = b"d", b"e", b"s", b"l"

T = TypeVar("T")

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
        self.parsers: dict[int, Parser] = {}
        self.memory: SharedMemory | None = None
        self.side: tuple[socket.socket, threading.Thread] | None = None
        self.to_pass: socket.socket | None = None  # goes with the next reply
        self.handlers: dict[bytes, Callable[..., Buffer | None]] = {
            b"D": self.describe,
            b"V": self.vocabulary,
            b"T": self.encode,
            b"M": self.encode_chat,
            b"L": self.load,
            b"A": self.open_side,
            b"N": self.new_state,
            b"B": self.fork,
            b"R": self.run,
            b"E": self.export,
            b"I": self.extend,
            b"C": self.close_state,
            b"K": self.check_fields,
            b"Q": self.encode_request,
            b"O": self.open_parser,
            b"P": self.parse,
            b"F": self.close_parser,
            b"S": self.unwrap,
        }

    def serve(self, connection: socket.socket) -> None:
        """Answer requests until baton hangs up."""
        try:
            self.answer_until_hangup(connection)
        finally:
            self.close_side()
            for state in self.states.values():
                state.close()

    def answer_until_hangup(self, connection: socket.socket) -> None:
        try:
            self.answer_requests(connection)
        except ConnectionError:
            pass  # baton died during a call
        finally:
            if self.memory:
                self.memory.close()

    def open_side(self, _: memoryview) -> None:
        """Start a second connection to the same engines and states, with a thread and a memory of its own."""
        side = Session(self.make_model)
        side.engines, side.states, side.memory = self.engines, self.states, share_memory()
        ours, self.to_pass = map(own, socket.socketpair())

        def serve_side() -> None:
            with ours:
                side.answer_until_hangup(ours)

        thread = threading.Thread(target=serve_side, daemon=True)
        self.side = ours, thread
        thread.start()

    def close_side(self) -> None:
        """Wait for its last call, so that no state is closed under it."""
        if self.side:
            connection, thread = self.side
            with contextlib.suppress(OSError):  # the thread has closed it
                connection.shutdown(socket.SHUT_RDWR)
            thread.join()

    def answer_requests(self, connection: socket.socket) -> None:
        with connection.makefile("rb", buffering=1 << 16) as reader:
            while len(header := reader.read(HEADER.size)) == HEADER.size:
                kind, size = HEADER.unpack(header)
                if size > MAX_BODY_BYTES:
                    return
                body = reader.read(size)
                if len(body) < size:
                    return
                self.send(connection, *self.answer(kind, memoryview(body)))

    def send(self, connection: socket.socket, kind: bytes, body: Buffer) -> None:
        header = HEADER.pack(kind, len(body))
        if self.to_pass:
            with self.to_pass as passed:
                header, self.to_pass = (
                    header[socket.send_fds(connection, [header], [passed.fileno()]) :],
                    None,
                )
        elif self.memory and (offer := self.memory.update_offer()):
            header = header[socket.send_fds(connection, [header], [offer.fileno()]) :]
        if len(body) > JOIN_BYTES:
            connection.sendall(header)
            connection.sendall(body)
        elif reply := header + body:
            connection.sendall(reply)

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

    def unwrap(self, body: memoryview) -> Buffer | None:
        """Answer a run, an export or an import whose payloads are in shared memory."""
        if not self.memory:
            raise refusal("no memory is shared")
        in_bytes, out_at, out_bytes, kind = SHARED.unpack_from(body)
        return self.handlers[kind](body[SHARED.size :], self.memory.lend(in_bytes, out_at, out_bytes))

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
        description = dataclasses.asdict(self.spec)
        description["notes"] = bool(self.spec.fields)
        description["parses"] = type(self.model).new_parser is not Model.new_parser
        for name in OPTIONAL:
            if not description[name]:
                del description[name]  # an older baton refuses what it does not know
        return json.dumps(description).encode()

    def vocabulary(self, _: memoryview) -> Buffer:
        texts = map(self.model.token_bytes, range(self.spec.vocabulary))
        return b"".join(NUMBER.pack(len(text)) + text for text in texts)

    def encode(self, body: memoryview) -> Buffer:
        return pack_tokens(lambda: self.model.encode(str(body, "utf-8")))

    def encode_chat(self, body: memoryview) -> Buffer:
        messages = [Message(**fields) for fields in json.loads(bytes(body))]
        return pack_tokens(lambda: self.model.encode_chat(messages))

    def check_fields(self, body: memoryview) -> None:
        fields = json.loads(bytes(body))
        refusable(lambda: self.model.check_fields(fields))

    def encode_request(self, body: memoryview) -> Buffer:
        request = json.loads(bytes(body))
        return pack_tokens(lambda: self.model.encode_request(request["messages"], request["fields"]))

    def open_parser(self, body: memoryview) -> Buffer:
        number, count = OPEN_PARSER.unpack_from(body)
        fields = json.loads(bytes(body[OPEN_PARSER.size + count * TOKEN_BYTES :]))
        parser = refusable(lambda: self.model.new_parser(fields))
        if parser is None:
            return b"\0"
        parser.start(struct.unpack_from(f"<{count}I", body, OPEN_PARSER.size))
        self.parsers[number] = parser
        return b"\1"

    def parse(self, body: memoryview) -> Buffer:
        parser = self.parsers[ID.unpack_from(body)[0]]
        tokens = NUMBER.iter_unpack(body[ID.size :])
        parsed = [list(parser.parse(token)) for (token,) in tokens] or [list(parser.flush())]
        return b"".join(record(i, d.kind, d.text) for i, deltas in enumerate(parsed) for d in deltas)

    def close_parser(self, body: memoryview) -> None:
        del self.parsers[ID.unpack(body)[0]]

    def load(self, body: memoryview) -> Buffer:
        (stage,) = NUMBER.unpack(body)
        engine = self.model.load(stage)
        self.engines[stage] = engine
        self.memory = self.memory or share_memory()
        limits = engine.limits
        reply = PAIR.pack(limits.steps, limits.positions)
        later = [
            PAIR.pack(limits.slice, limits.capacity),
            NUMBER.pack(engine.fork_block),
            NUMBER.pack(engine.overlaps),
        ]
        while later and not any(later[-1]):  # an older baton refuses what it does not know
            later.pop()
        return reply + b"".join(later)

    def new_state(self, body: memoryview) -> None:
        state, stage, sampling = unpack_new_state(body)
        self.states[state] = self.engines[stage].new_state(sampling)

    def fork(self, body: memoryview) -> None:
        source, count = FORK.unpack_from(body)
        state, stage, sampling = unpack_new_state(body[FORK.size :])
        self.states[state] = self.engines[stage].fork(self.states[source], count, sampling)

    def run(self, body: memoryview, shared: Payloads | None = None) -> Buffer:
        stage, steps = PAIR.unpack_from(body)
        in_bytes = TOKEN_BYTES if stage == 0 else self.spec.activation_bytes
        out_bytes = TOKEN_BYTES if stage == self.stages - 1 else self.spec.activation_bytes
        inputs_at = PAIR.size + steps * STEP.size
        sent = bytearray((len(body) - inputs_at) // in_bytes * out_bytes)  # empty if the payloads are shared
        inputs, outputs = shared or (body[inputs_at:], memoryview(sent))

        batch = []
        start = 0
        for state, position, count, prompt_length in STEP.iter_unpack(body[PAIR.size : inputs_at]):
            end = start + count
            step_inputs = inputs[start * in_bytes : end * in_bytes]
            step_outputs = outputs[start * out_bytes : end * out_bytes]
            batch.append(Step(self.states[state], position, count, prompt_length, step_inputs, step_outputs))
            start = end

        lent = list(batch)  # the engine may reorder it
        try:
            self.engines[stage].run(lent)
        except StepError as error:
            done = bytes(self.with_notes(sent, batch))
            index = place_in(batch, lent, error.index)
            raise ReplyError(STEP_ERROR, done + NUMBER.pack(index) + utf8(error)) from error
        except Exception as error:
            # Only modeltest sends such a token, and any failure is a fair answer to it.
            if stage == 0 and any(token >= self.spec.vocabulary for (token,) in NUMBER.iter_unpack(inputs)):
                raise refusal(f"a token is outside the vocabulary: {error}") from error
            raise
        return self.with_notes(sent, batch)

    def with_notes(self, outputs: Buffer, batch: Sequence[Step[Any]]) -> Buffer:
        if not self.spec.fields:
            return outputs
        notes = [
            record(i, *note) for i, step in enumerate(batch) if step.notes for note in step.notes.items()
        ]
        return b"".join([outputs, NUMBER.pack(len(notes)), *notes])

    def export(self, body: memoryview, shared: Payloads | None = None) -> Buffer:
        state, start, count = EXPORT.unpack(body)
        data = flat(self.states[state].export(start, count))
        if not shared:
            return data
        if len(data) != len(shared.outputs):
            raise EngineLostError(f"an export has {len(data)} bytes, want {len(shared.outputs)}")
        shared.outputs[:] = data
        return b""

    def extend(self, body: memoryview, shared: Payloads | None = None) -> None:
        state, count = IMPORT.unpack_from(body)
        self.states[state].extend(shared.inputs if shared else body[IMPORT.size :], count)

    def close_state(self, body: memoryview) -> None:
        (state,) = ID.unpack(body)
        self.states.pop(state).close()


def unpack_new_state(body: memoryview) -> tuple[int, int, Sampling]:
    """Return a state's number, its stage and its sampling."""
    state, stage, temperature, top_p, top_k, seed = NEW_STATE.unpack_from(body)
    fields = json.loads(bytes(body[NEW_STATE.size :]) or "{}")
    return state, stage, Sampling(temperature, top_p, top_k, seed, fields)


def place_in(batch: Sequence[Step[Any]], lent: Sequence[Step[Any]], index: int) -> int:
    """Return where a step was before the engine had it. baton deals with an index that names none."""
    places = (place for place, step in enumerate(batch) for blamed in lent[index:][:1] if step is blamed)
    return next(places, index)


def flat(data: Buffer) -> Buffer:
    """Return a buffer whose len() counts bytes, with no copy if that can be done."""
    if isinstance(data, memoryview) and data.c_contiguous and data.nbytes:
        return data.cast("B")
    return data if isinstance(data, bytearray) else bytes(data)


def record(first: int, second: int, data: bytes) -> bytes:
    return RECORD.pack(first, second, len(data)) + data


def refusable(call: Callable[[], T]) -> T:
    """Turn a ValueError into a refusal that the client sees."""
    try:
        return call()
    except ValueError as error:
        raise refusal(error) from error


def pack_tokens(encode: Callable[[], Sequence[int]]) -> bytes:
    tokens = refusable(encode)
    return struct.pack(f"<{len(tokens)}I", *tokens)
