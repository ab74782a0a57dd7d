"""A tokenizer's chat template, with tools and template arguments."""

import inspect
import json
import re
from collections.abc import Sequence
from typing import Any

from jinja2 import TemplateError
from transformers import PreTrainedTokenizerFast

from baton_engine import Fields

from .reply import CALL, END_THINK, THINK, Expected

TOOL_FIELDS = ("tools", "tool_choice", "parallel_tool_calls")


class Chat:
    """Renders prompts. The template's text also tells how the model writes reasoning and calls."""

    def __init__(self, tokenizer: PreTrainedTokenizerFast) -> None:
        self.tokenizer = tokenizer
        templates = tokenizer.chat_template or ""
        source = "".join(templates.values()) if isinstance(templates, dict) else templates
        self.reasons = END_THINK.decode() in source
        self.tagged = CALL.decode() in source
        # Some templates have the tags, and no JSON between them.
        calls = '"arguments"' in source.replace("\\", "") if self.tagged else "ipython" in source
        self.fields = ("chat_template_kwargs", *(TOOL_FIELDS if calls else ()))
        # A client may set the template's variables, but not such parameters as the template itself.
        reserved = {
            *inspect.signature(tokenizer.apply_chat_template).parameters,
            *tokenizer.special_tokens_map,
        }
        self.variables = set(re.findall(r"\w+", source)) - reserved - {"messages", "conversations", "self"}

    def check(self, fields: Fields) -> None:
        arguments = fields.get("chat_template_kwargs", {})
        if not isinstance(arguments, dict):
            raise ValueError("chat_template_kwargs: must be an object")
        if unknown := arguments.keys() - self.variables:
            raise ValueError(f"chat_template_kwargs: the template takes no {min(unknown)!r}")
        if not isinstance(fields.get("parallel_tool_calls", True), bool):
            raise ValueError("parallel_tool_calls: must be true or false")
        callable_tools(fields)

    def render(self, messages: Sequence[dict[str, Any]], fields: Fields) -> str:
        """Return a prompt. A call that the request demands is begun in it, so the model must go on."""
        prompt, call = self.apply_template(messages, fields), self.forced_call(fields)
        if call and prompt.rstrip().endswith(THINK.decode()):
            prompt += END_THINK.decode() + "\n\n"
        return prompt + call

    def expected(self, fields: Fields) -> Expected:
        return Expected(
            reasoning=self.reasons,
            tools={name.encode() for name in callable_tools(fields)},
            tagged=self.tagged,
            one_call=not (self.tagged and fields.get("parallel_tool_calls", True))
            or isinstance(fields.get("tool_choice"), dict),
            begun=self.forced_call(fields).encode(),
        )

    def apply_template(self, messages: Sequence[dict[str, Any]], fields: Fields) -> str:
        if not self.tokenizer.chat_template:
            raise ValueError("the model has no chat template; use /v1/completions")
        try:
            prompt: str = self.tokenizer.apply_chat_template(
                [for_template(message) for message in messages],
                tools=fields["tools"] if callable_tools(fields) else None,
                add_generation_prompt=True,
                tokenize=False,
                **fields.get("chat_template_kwargs", {}),
            )
        except (TemplateError, TypeError) as error:
            raise ValueError(f"the chat template failed: {error}") from error
        return prompt

    def forced_call(self, fields: Fields) -> str:
        if fields.get("tool_choice", "auto") in ("auto", "none"):
            return ""
        text = CALL.decode() + "\n" if self.tagged else ""
        name, *others = callable_tools(fields)
        if others:
            return text + '{"name": "'
        return text + f'{{"name": "{name}", "{"arguments" if self.tagged else "parameters"}":'


def callable_tools(fields: Fields) -> list[str]:
    """Return the names of the tools that tool_choice allows."""
    tools = fields.get("tools", [])
    if not isinstance(tools, list):
        raise ValueError("tools: must be an array")
    names = [function_name("tools", tool) for tool in tools]
    choice = fields.get("tool_choice", "auto")
    if choice == "none":
        return []
    if choice == "auto":
        return names
    chosen = names if choice == "required" else [function_name("tool_choice", choice)]
    if not chosen or chosen[0] not in names:
        raise ValueError("tool_choice: asks for a tool that is not in tools")
    return chosen


def function_name(field: str, tool: object) -> str:
    match tool:
        case {"type": "function", "function": {"name": str(name)}} if re.fullmatch(
            r"[\w.-]{1,64}", name, re.A
        ):
            return name
    raise ValueError(f"{field}: needs a function, named with up to 64 letters, digits, dots, _ and -")


def for_template(message: dict[str, Any]) -> dict[str, Any]:
    """Templates know no developer, and want a call's arguments as an object."""
    message = message | {"role": "system" if message["role"] == "developer" else message["role"]}
    if "tool_calls" in message:
        message["tool_calls"] = [
            call | {"function": decoded(call["function"])} for call in message["tool_calls"]
        ]
    return message


def decoded(function: dict[str, Any]) -> dict[str, Any]:
    try:
        return function | {"arguments": json.loads(function["arguments"])}
    except ValueError:
        return function  # the model wrote it, and the chat must be able to go on
