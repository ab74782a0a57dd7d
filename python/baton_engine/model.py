"""What a model implements. baton calls a model, its engines and their states one at a time."""

import struct
from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from typing import Any, Generic, TypeVar

Buffer = bytes | bytearray | memoryview

Fields = Mapping[str, Any]
"""The members of a request that Spec.fields declares, as the client sent them."""

MAX_NOTE_BYTES = 2048


@dataclass(frozen=True, kw_only=True)
class Spec:
    """A model's shape. Processes share a route only if their specs are equal."""

    name: str
    """What clients ask for."""
    settings: str = ""
    """Whatever else changes the output, such as a digest of the weights and the tokenizer.

    Stages with equal specs trust each other's state, so baton refuses a model that leaves this empty.
    """
    activation_bytes: int
    """What one stage passes to the next, per position."""
    state_bytes: int
    """What State.export gives for one position, at every stage."""
    no_export: bool = False
    """State cannot be exported by position, so a lost stage is always rebuilt and no prefix is shared.

    state_bytes still counts against a stage's memory.
    """
    max_positions: int
    """The most that a prompt and its output may have together."""
    vocabulary: int
    """The number of token ids."""
    end_of_text: tuple[int, ...] = ()
    """The tokens that end a generation."""
    state_ignores_sampling: bool = False
    """States and activations depend on the tokens alone, so requests may share a stored prefix."""
    inexact: bool = False
    """The same inputs may give slightly different outputs, as on most GPUs."""
    fields: tuple[str, ...] = ()
    """The members of a request that the model takes, such as "tools". Any other is refused."""
    state_fields: tuple[str, ...] = ()
    """Those of the fields that state depends on, in spite of state_ignores_sampling."""
    longest_call: float = 0.0
    """The most seconds that a warm engine takes over one batch of steps, exports or imports.

    A stage whose engine takes longer exits, and its requests go on elsewhere. 0 means the limit, 23.
    """
    never_sleeps: bool = False
    """Some thread computes throughout every call, so an engine that is asleep in one for 2 s has hung."""
    token_names: dict[int, str] = field(default_factory=dict, hash=False)
    """What /tokenize shows for tokens that have no bytes, such as "<|im_end|>"."""


@dataclass(frozen=True)
class Limits:
    """What an engine can take. Zero is no limit."""

    steps: int = 0
    positions: int = 0
    """The most that one call of Engine.run may hold."""
    slice: int = 0
    """The fewest positions of a prompt or a rebuild that are worth a call."""
    capacity: int = 0
    """The most positions that all states together can hold."""


@dataclass(frozen=True)
class Sampling:
    """A request's sampling. Draw randomness from the seed and the position alone."""

    temperature: float = 0.0
    """0 takes the likeliest token."""
    top_p: float = 0.0
    """0 and 1 keep all tokens."""
    top_k: int = 0
    """0 keeps all tokens."""
    seed: int = 0
    fields: Fields = field(default_factory=dict, hash=False)


@dataclass(frozen=True)
class Message:
    """One turn of a chat."""

    role: str
    content: str


class State:
    """What a stage keeps for one generation, such as a key-value cache.

    It needs export and extend, unless the spec has no_export.
    """

    def export(self, start: int, count: int) -> Buffer:
        """Return Spec.state_bytes for each of count positions, which later positions must not change."""
        raise EngineLostError("the state has no method export, and the spec does not declare no_export")

    def extend(self, data: memoryview, count: int) -> None:
        """Append count positions that export gave, perhaps in another process."""
        raise EngineLostError("the state has no method extend, and the spec does not declare no_export")

    def close(self) -> None:
        """Free the state."""


StateT = TypeVar("StateT", bound=State)


@dataclass(slots=True)
class Step(Generic[StateT]):
    """The next positions of one generation: one while it decodes, many in a prompt.

    In a large call, inputs and outputs are views of memory that is shared with baton, and so is the data
    of State.extend. Finish writing outputs before run returns, and copy what you want to keep. A kept
    view, or an array made from one, never changes, but calls go through the slower socket while it lives.
    After the process forks within a large call, they do so for good.
    """

    state: StateT
    position: int
    """The first position, which equals the number that the state already has."""
    count: int
    prompt_length: int
    """The last stage may skip the tokens of positions below prompt_length - 1."""
    inputs: memoryview
    """count activations, or at the first stage count tokens as little-endian uint32."""
    outputs: memoryview
    """The place for count activations, or at the last stage the token after each position."""
    notes: dict[int, bytes] | None = None
    """What set_note has been given."""

    def set_note(self, offset: int, note: bytes) -> None:
        """At the last stage, give bytes to go with the token after the step's offset-th position."""
        if not 0 <= offset < self.count or len(note) > MAX_NOTE_BYTES:
            raise ValueError(f"a note of {len(note)} bytes at offset {offset} of {self.count} does not fit")
        if self.notes is None:
            self.notes = {}
        self.notes[offset] = note

    def set_logprobs(self, offset: int, logprobs: Iterable[tuple[int, float]]) -> None:
        """Answer "logprobs": the chosen token and then the "top_logprobs" likeliest, each with its own."""
        self.set_note(offset, b"".join(struct.pack("<If", *pair) for pair in logprobs))


class DeltaKind(IntEnum):
    """Which part of a reply a Delta adds to."""

    TEXT = 0
    REASONING = 1
    CALL = 2
    """Begins a tool call, and has the whole name of its function."""
    ARGUMENTS = 3
    """Adds to the arguments of the latest call."""
    END = 4
    """Ends the reply with this token."""


@dataclass(frozen=True)
class Delta:
    """A piece of a reply. Its bytes may end, or begin, within a UTF-8 character."""

    kind: DeltaKind
    text: bytes = b""


class Parser(ABC):
    """Turns the tokens of one reply into deltas, which must depend only on them and the request."""

    def start(self, prompt: Sequence[int]) -> None:  # noqa: B027 - most parsers need only the fields
        """See the prompt before the first token, as when a template may have opened the reasoning."""

    @abstractmethod
    def parse(self, token: int) -> Iterable[Delta]:
        """Return the next token's deltas. Text may be held back for a later token."""

    def flush(self) -> Iterable[Delta]:
        """Return what is still held back when the reply ends."""
        return ()


class Engine(ABC, Generic[StateT]):
    """One stage of a model, with its weights loaded."""

    limits: Limits = Limits()
    fork_block: int = 0
    """The positions that fork shares as a whole: a power of two up to 4096, or 0 if there is no fork."""
    overlaps: bool = False
    """A second thread makes every call but run, so copies go on while a device computes.

    export and fork may then read positions that a state has already, while run adds more to it.
    """

    @abstractmethod
    def new_state(self, sampling: Sampling) -> StateT:
        """Start a generation with no positions."""

    def fork(self, source: StateT, count: int, sampling: Sampling) -> StateT:
        """Start a generation with the first count positions of another, a multiple of fork_block.

        The two must share the memory of those positions, since baton counts it once. Either may then
        grow, fail or be closed, and none of that may affect the other.
        """
        raise EngineLostError("the engine has a fork_block, and no method fork")

    @abstractmethod
    def run(self, batch: Sequence[Step[StateT]]) -> None:
        """Fill the outputs of every step.

        After an exception, baton computes the batch again in smaller ones, until it knows whether
        one request or the engine is at fault. A StepError spares it that.
        """


class Model(ABC):
    """A model and its tokenizer. Gateways make one too, so leave the weights to load."""

    @abstractmethod
    def spec(self) -> Spec:
        """Describe the model."""

    @abstractmethod
    def load(self, stage: int) -> Engine[Any]:
        """Prepare one stage, counted from 0."""

    @abstractmethod
    def encode(self, text: str) -> Sequence[int]:
        """Return the tokens of a text. A ValueError refuses it, and the client sees why."""

    @abstractmethod
    def encode_chat(self, messages: Sequence[Message]) -> Sequence[int]:
        """Apply the chat template, up to where the reply begins. A ValueError refuses the chat."""

    @abstractmethod
    def token_bytes(self, token: int) -> bytes:
        """Return a token's text, which may be only part of a UTF-8 character."""

    def check_fields(self, fields: Fields) -> None:  # noqa: B027 - a model may take every value
        """Raise ValueError("name: reason") for a value that the model cannot honour."""

    def encode_request(self, messages: Sequence[dict[str, Any]], fields: Fields) -> Sequence[int]:
        """Take the place of encode_chat, for a model with fields or a parser.

        Messages have OpenAI's shape: role and content, and perhaps reasoning_content, tool_calls
        or tool_call_id. Content is a string, and so are a call's arguments.
        """
        return self.encode_chat([Message(message["role"], message["content"]) for message in messages])

    def new_parser(self, fields: Fields) -> Parser | None:
        """Start to read the reply to a chat, or return None if it is plain text."""
        return None


class StepError(Exception):
    """Engine.run raises this when one step is bad, and every other step of the batch is done."""

    def __init__(self, index: int, message: str) -> None:
        super().__init__(message)
        self.index = index


class EngineLostError(Exception):
    """The engine can never work again, as when its device is gone. Its stage then exits."""
