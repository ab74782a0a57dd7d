"""Prompts, and the parsing of replies."""

import json
from collections.abc import Sequence
from itertools import groupby
from pathlib import Path
from typing import Any

import pytest
from tiny import ARGUMENTS, CALL, QUESTION, TOOLS, make_tokenizer
from tokenizers import Tokenizer, decoders, models
from transformers import PreTrainedTokenizerFast

from baton_engine import Delta, DeltaKind, Fields
from baton_llama.chat import Chat
from baton_llama.model import Llama, Options
from baton_llama.reply import ReplyParser
from baton_llama.vocabulary import token_texts

TAGGED = Chat(make_tokenizer())
BARE = Chat(PreTrainedTokenizerFast(tokenizer_object=Tokenizer(models.BPE()), chat_template="ipython"))
OFFER = {"tools": TOOLS}
CALLED = [("CALL", "weather"), ("ARGUMENTS", ARGUMENTS)]
END = ("END", "")
UNKNOWN = CALL.replace("weather", "other")
WITH_ID = CALL.replace("}\n<", ', "id": "}"}\n<')
NOT_A_CALL = '{"name": "Ada", "parameters": {}}'
CLOCK = ("CALL", "clock")
NO_ARGUMENTS = ("ARGUMENTS", "{}")
LONG = f'{{"exact": 1.10e400, "text": "{"x" * 1000}"}}'


def tagged(call: str) -> str:
    return f"<tool_call>\n{call}\n</tool_call>"


@pytest.fixture(scope="module")
def model(folder: Path) -> Llama:
    return Llama(folder, 1, Options())


def parse(chat: Chat, fields: Fields, pieces: Sequence[bytes]) -> list[tuple[str, str]]:
    parser = ReplyParser(chat.expected(fields), pieces.__getitem__)
    deltas = [delta for token in range(len(pieces)) for delta in parser.parse(token)] + list(parser.flush())
    runs = groupby(deltas, lambda delta: delta.kind)
    return [(kind.name, b"".join(delta.text for delta in run).decode()) for kind, run in runs]


@pytest.mark.parametrize(
    ("chat", "fields", "reply", "wanted"),
    [
        (TAGGED, OFFER, " a < b <tool_ \n", [("TEXT", " a < b <tool_ \n")]),
        (
            TAGGED,
            OFFER,
            f"Wait.\n{CALL}\n{CALL}\nDone",
            [("TEXT", "Wait."), *CALLED, *CALLED, ("TEXT", "\nDone")],
        ),
        (TAGGED, OFFER, f"<think>\nhm {CALL}\n</think>\n\n{CALL}", [("REASONING", f"hm {CALL}"), *CALLED]),
        (TAGGED, OFFER, f"{UNKNOWN}{CALL}", [("TEXT", UNKNOWN), *CALLED]),
        (TAGGED, OFFER, f"<tool_call>oops{CALL}", [("TEXT", "<tool_call>oops"), *CALLED]),
        (TAGGED, OFFER, CALL[:20], [("TEXT", CALL[:20])]),
        (TAGGED, OFFER, CALL[: CALL.index("city")], [("CALL", "weather"), ("ARGUMENTS", '{"')]),
        (TAGGED, OFFER, CALL[:-3], CALLED),
        (TAGGED, OFFER, WITH_ID + WITH_ID + "Done", [*CALLED, *CALLED, ("TEXT", "Done")]),
        (TAGGED, OFFER, WITH_ID[: WITH_ID.index('"id"') + 2], CALLED),
        (TAGGED, OFFER | {"parallel_tool_calls": False}, CALL + CALL, [*CALLED, END]),
        (TAGGED, OFFER | {"tool_choice": "none"}, CALL, [("TEXT", CALL)]),
        (TAGGED, OFFER | {"tool_choice": "required"}, CALL[CALL.index("weather") :], CALLED),
        (TAGGED, OFFER | {"tool_choice": TOOLS[0]}, f" {ARGUMENTS}}}", [*CALLED, END]),
        (TAGGED, OFFER | {"tool_choice": "required"}, 'x", "arguments": {}}', [("CALL", "x"), NO_ARGUMENTS]),
        (TAGGED, OFFER, tagged(f'{{"arguments": {ARGUMENTS}, "name": "weather"}}') + CALL, CALLED * 2),
        (TAGGED, OFFER, tagged(f'{{"arguments": {LONG}, "name": "clock"}}'), [CLOCK, ("ARGUMENTS", LONG)]),
        (TAGGED, OFFER, tagged(json.dumps({"name": "weather", "arguments": ARGUMENTS})), CALLED),
        (TAGGED, OFFER, tagged('{"name": "clock"}') + "\n", [CLOCK, NO_ARGUMENTS]),
        (TAGGED, OFFER, tagged('{"name": "other"}'), [("TEXT", tagged('{"name": "other"}'))]),
        (TAGGED, OFFER, tagged('{"name": clock}') + CALL, [("TEXT", tagged('{"name": clock}')), *CALLED]),
        (TAGGED, {}, "<think>\nhm\n</think>\n\n  a\n  b", [("REASONING", "hm"), ("TEXT", "  a\n  b")]),
        (TAGGED, {}, "<thin", [("TEXT", "<thin")]),
        (BARE, OFFER, f'{{"parameters": {ARGUMENTS}, "name": "weather"}}', [*CALLED, END]),
        (BARE, OFFER, '{"name": "clock", "age": 3}', [("TEXT", '{"name": "clock", "age": 3}')]),
        (BARE, OFFER, f'{{"name": "weather", "parameters": {ARGUMENTS}}}', [*CALLED, END]),
        (BARE, OFFER, NOT_A_CALL, [("TEXT", NOT_A_CALL)]),
        (BARE, OFFER, " Hello {", [("TEXT", " Hello {")]),
    ],
)
def test_a_reply_is_parsed_alike_however_it_is_cut(
    chat: Chat, fields: Fields, reply: str, wanted: list[tuple[str, str]]
) -> None:
    data = reply.encode()
    for size in 1, 2, 3, 7, 50, len(data):
        assert parse(chat, fields, [data[i : i + size] for i in range(0, len(data), size)]) == wanted


def test_a_template_may_open_the_reasoning() -> None:
    parser = ReplyParser(TAGGED.expected({}), [b"<thi", b"nk>\n", b"a</think>b"].__getitem__)
    parser.start([0, 1])
    assert list(parser.parse(2)) == [Delta(DeltaKind.REASONING, b"a"), Delta(DeltaKind.TEXT, b"b")]


@pytest.mark.parametrize(("chat", "prompt"), [(BARE, [0]), (TAGGED, [0, 1])])
def test_a_user_does_not_open_the_reasoning(chat: Chat, prompt: list[int]) -> None:
    parser = ReplyParser(chat.expected({}), [b"<think>", b"", b"a"].__getitem__)  # a turn's end has no text
    parser.start(prompt)
    assert list(parser.parse(2)) == [Delta(DeltaKind.TEXT, b"a")]


def test_text_that_is_no_call_is_not_held_for_long() -> None:
    parser = ReplyParser(BARE.expected(OFFER), [b"{" + b"x" * 300].__getitem__)
    assert [len(delta.text) for delta in parser.parse(0)] == [301]


@pytest.mark.parametrize(
    "start", ["", "<think>", "<think></think>", "Hm", CALL, CALL.removesuffix("</tool_call>")]
)
def test_white_space_is_not_held_for_long(start: str) -> None:
    parser = ReplyParser(TAGGED.expected(OFFER), [start.encode(), b" " * 64].__getitem__)
    for token in 0, *[1] * 100:
        list(parser.parse(token))
        assert len(parser.pending) < 400


def test_a_prompt_has_tools_past_calls_and_template_arguments(model: Llama) -> None:
    call = {"id": "1", "type": "function", "function": {"name": "weather", "arguments": ARGUMENTS}}
    messages: list[dict[str, Any]] = [
        {"role": "developer", "content": "Be brief."},
        {"role": "assistant", "content": "", "tool_calls": [call]},
    ]
    fields = OFFER | {"chat_template_kwargs": {"enable_thinking": True}, "tool_choice": TOOLS[1]}
    assert model.tokenizer.decode(model.encode_request(messages, fields)) == (
        "<|im_start|>system\nweather clock <|im_end|><|im_start|>system\nBe brief.<|im_end|>"
        f"<|im_start|>assistant\n{CALL}<|im_end|><|im_start|>assistant\n"
        '<think></think>\n\n<tool_call>\n{"name": "clock", "arguments":'
    )


def test_a_templates_refusal_is_the_clients_fault(model: Llama) -> None:
    with pytest.raises(ValueError, match="no such role"):
        model.encode_request([*QUESTION, {"role": "function", "content": ""}], {})


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("chat_template_kwargs", {"enable_thinkng": True}),
        ("chat_template_kwargs", {"tools": []}),
        ("chat_template_kwargs", {"chat_template": "mine"}),
        ("chat_template_kwargs", 3),
        ("tools", [{"type": "function"}]),
        ("tools", "weather"),
        ("tool_choice", "required"),
        ("tool_choice", TOOLS[0]),
        ("parallel_tool_calls", "no"),
        ("logit_bias", {"320": 1}),
        ("logit_bias", {"1": "x"}),
        ("min_p", 2),
        ("top_logprobs", 1.5),
        ("presence_penalty", "1"),
    ],
)
def test_a_bad_field_is_named(model: Llama, name: str, value: object) -> None:
    with pytest.raises(ValueError, match=f"^{name}: "):
        model.check_fields({name: value})


def test_tokens_spell_their_text(model: Llama) -> None:
    text = f"Grüße,\t世界\x00 {CALL}"
    assert b"".join(map(model.token_bytes, model.encode(text + "<|im_end|>"))) == text.encode()


def test_sentencepiece_tokens_spell_their_text() -> None:
    tokenizer = Tokenizer(models.BPE({"▁né": 0, "<0xE4>": 1}, [], byte_fallback=True))
    tokenizer.decoder = decoders.Sequence([decoders.Replace("▁", " "), decoders.ByteFallback()])
    assert token_texts(PreTrainedTokenizerFast(tokenizer_object=tokenizer)) == {0: " né".encode(), 1: b"\xe4"}
