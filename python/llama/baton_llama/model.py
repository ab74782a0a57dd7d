"""The model as baton sees it: its spec, its tokenizer and its stages."""

import dataclasses
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import torch
import transformers

from baton_engine import Fields, Message, Model, Parser, Spec

from . import sampling
from .cache import Layout
from .chat import Chat
from .hub import open_model
from .reply import ReplyParser
from .rounding import own_cpu
from .stage import Stage
from .vocabulary import check_spelling, load_tokenizer, token_texts

RULES = 4
"""Raise it when the same files give other answers, or a reply is parsed differently."""


@dataclass(frozen=True, kw_only=True)
class Options:
    """The flags of __main__.py."""

    name: str | None = None
    device: str = "cpu"
    dtype: str = "float32"
    exact: bool = True
    cpu: str | None = None
    """The instruction set of an exact model's stages, if it may not be this process's."""
    revision: str | None = None


class Llama(Model):
    """Loads no weights, since gateways make one too."""

    def __init__(self, source: str | Path, stages: int, options: Options) -> None:
        self.folder = open_model(source, options.revision)
        config = self.folder.config
        if stages > config.num_hidden_layers:
            raise ValueError(f"stages is {stages}, but the model has only {config.num_hidden_layers} layers")
        if options.exact and options.device != "cpu":
            raise ValueError(
                f"on {options.device} a failure may change an answer; accept that with --inexact"
            )
        self.stages = stages
        self.options = options
        self.tokenizer = load_tokenizer(self.folder.path)
        self.texts = token_texts(self.tokenizer)
        check_spelling(self.tokenizer, self.texts)
        self.chat = Chat(self.tokenizer)

        self.dtype: torch.dtype = getattr(torch, options.dtype)
        self.activation = Layout((config.hidden_size,), self.dtype)
        most_layers = (config.num_hidden_layers + stages - 1) // stages
        head_width = getattr(config, "head_dim", None) or config.hidden_size // config.num_attention_heads
        self.state = Layout((most_layers, 2, config.num_key_value_heads, head_width), self.dtype)

    def spec(self) -> Spec:
        return Spec(
            name=self.options.name or self.folder.name,
            settings=self.settings(),
            activation_bytes=self.activation.size,
            state_bytes=self.state.size,
            max_positions=self.folder.config.max_position_embeddings,
            vocabulary=self.folder.config.vocab_size,
            end_of_text=tuple(sorted((self.folder.end_of_text() | {self.tokenizer.eos_token_id}) - {None})),
            state_ignores_sampling=True,
            inexact=not self.options.exact,
            never_sleeps=self.options.device == "cpu",
            fields=(*sampling.FIELDS, *self.chat.fields),
            token_names={
                token: added.content
                for token, added in self.tokenizer.added_tokens_decoder.items()
                if not self.token_bytes(token)
            },
        )

    def settings(self) -> str:
        """An exact model also names what its rounding depends on."""
        settings = f"files={self.folder.digest()} dtype={self.options.dtype} rules={RULES}"
        if not self.options.exact:
            return settings
        return (
            f"{settings} torch={torch.__version__} transformers={transformers.__version__}"
            f" numpy={np.__version__} cpu={self.options.cpu or own_cpu()}"
        )

    def load(self, stage: int) -> Stage:
        if self.options.exact and self.options.cpu not in (None, own_cpu()):
            raise ValueError(f"this processor lacks {self.options.cpu}; give every process --cpu {own_cpu()}")
        return Stage(self, stage)

    def token_bytes(self, token: int) -> bytes:
        return self.texts.get(token, b"")  # the embedding may have spare rows

    def encode(self, text: str) -> Sequence[int]:
        return list(self.tokenizer.encode(text))

    def encode_chat(self, messages: Sequence[Message]) -> Sequence[int]:
        return self.encode_request([dataclasses.asdict(message) for message in messages], {})

    def check_fields(self, fields: Fields) -> None:
        sampling.check_sampling(fields, self.folder.config.vocab_size)
        self.chat.check(fields)

    def encode_request(self, messages: Sequence[dict[str, Any]], fields: Fields) -> Sequence[int]:
        return self.chat.encode(messages, fields)

    def new_parser(self, fields: Fields) -> Parser | None:
        expected = self.chat.expected(fields)
        is_plain = not (expected.reasoning or expected.tools or expected.first_space)
        return None if is_plain else ReplyParser(expected, self.token_bytes)
