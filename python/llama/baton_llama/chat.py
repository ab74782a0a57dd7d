"""A tokenizer's chat template, with tools and template arguments."""

import inspect
import json
import re
from collections.abc import Sequence
from typing import Any

from jinja2 import Environment, TemplateError, meta
from transformers import PreTrainedTokenizerFast

from baton_engine import Fields

from .history import for_template
from .reply import CALL, END_THINK, THINK, Expected
from .shield import Shield
from .vocabulary import strips_first_space

TOOL_FIELDS = ("tools", "tool_choice", "parallel_tool_calls")

# baton expects a short request to be tokenized quickly, so a template may not make much more of it.
MAX_GROWTH = 8
MAX_ADDED_CHARACTERS = 256 << 10


class Chat:
    """Renders prompts. The template's text also tells how the model writes reasoning and calls."""

    def __init__(self, tokenizer: PreTrainedTokenizerFast) -> None:
        self.tokenizer = tokenizer
        templates = tokenizer.chat_template or ""
        sources = list(templates.values()) if isinstance(templates, dict) else [templates]
        source = "".join(sources)
        self.shield = Shield(tokenizer, source)
        self.strips_first_space = strips_first_space(tokenizer)
        self.prompts_thought = THINK.decode() in source or END_THINK.decode() in source
        self.reasons = self.prompts_thought or THINK.decode() in tokenizer.get_added_vocab()
        self.tagged = CALL.decode() in source
        # Some templates have the tags or Llama 3's role, and write their calls in another way than JSON.
        calls = '"arguments"' in source.replace("\\", "") if self.tagged else "ipython" in source
        self.fields = (
            "chat_template_kwargs",
            *(TOOL_FIELDS if calls and "<function=" not in source else ()),
            *(("reasoning_effort",) if self.reasons else ()),
        )
        # A client may set the template's variables, but not such parameters as the template itself.
        reserved = {
            *inspect.signature(tokenizer.apply_chat_template).parameters,
            *tokenizer.special_tokens_map,
        }
        variables = {name for each in sources for name in variables_of(each)}
        self.variables = variables - reserved - {"messages", "conversations", "self"}

    def check(self, fields: Fields) -> None:
        arguments = fields.get("chat_template_kwargs", {})
        if not isinstance(arguments, dict):
            raise ValueError("chat_template_kwargs: must be an object")
        if unknown := arguments.keys() - self.variables:
            raise ValueError(f"chat_template_kwargs: the template takes no {min(unknown)!r}")
        if not isinstance(fields.get("parallel_tool_calls", True), bool):
            raise ValueError("parallel_tool_calls: must be true or false")
        callable_tools(fields)
        if "reasoning_effort" in fields:
            self.check_effort(fields["reasoning_effort"], arguments)

    def check_effort(self, effort: object, arguments: dict[str, Any]) -> None:
        if not self.prompts_thought:
            raise ValueError("reasoning_effort: the template has no way to set it")
        if effort != "none":
            raise ValueError('reasoning_effort: can only be "none"')
        if arguments.get("enable_thinking"):
            raise ValueError('reasoning_effort: is "none", but enable_thinking is true')

    def encode(self, messages: Sequence[dict[str, Any]], fields: Fields) -> list[int]:
        """Return a prompt. A call that the request demands is begun in it, so the model must go on."""
        shown = self.shield.cover(for_template(messages))
        fields = self.shield.cover(dict(fields))
        prompt, call = self.apply_template(shown, fields), self.forced_call(fields)
        check_prompt(prompt, shown, fields)
        self.check_roles(prompt, shown, fields)
        self.check_markers(prompt, shown, fields)
        no_thought = "reasoning_effort" in fields
        if no_thought and "enable_thinking" not in self.variables and not ends_with(prompt, THINK, END_THINK):
            prompt += THINK.decode() + "\n\n"
        if (call or no_thought) and ends_with(prompt, THINK):
            prompt += END_THINK.decode() + "\n\n"
        return self.shield.encode(prompt + call)

    def check_markers(self, prompt: str, messages: Sequence[dict[str, Any]], fields: Fields) -> None:
        """Refuse text that becomes a marker only when the template joins it, or deletes some of it."""
        blunt = self.shield.blunt(messages), self.shield.blunt(fields)
        if blunt == (messages, fields):
            return
        if self.shield.count(prompt) > self.shield.count(self.apply_template(*blunt)):
            raise ValueError("the chat template makes one of its own markers out of a message's text")

    def check_roles(self, prompt: str, messages: Sequence[dict[str, Any]], fields: Fields) -> None:
        """Refuse a role that the template passes over. It may escape text, so only a change shows that."""
        for role in ("system", "tool", "function"):
            last = next((message for message in reversed(messages) if message["role"] == role), None)
            if last is None or last["content"].strip() in prompt:
                continue
            changed = [each | {"content": "?"} if each is last else each for each in messages]
            if self.apply_template(changed, fields) == prompt:
                raise ValueError(f"the chat template leaves out a message with the role {role!r}")

    def expected(self, fields: Fields) -> Expected:
        return Expected(
            reasoning=self.reasons,
            tools={name.encode() for name in callable_tools(fields)},
            tagged=self.tagged,
            one_call=not (self.tagged and fields.get("parallel_tool_calls", True))
            or isinstance(fields.get("tool_choice"), dict),
            begun=self.forced_call(fields).encode(),
            first_space=self.strips_first_space,
        )

    def apply_template(self, messages: Sequence[dict[str, Any]], fields: Fields) -> str:
        if not self.tokenizer.chat_template:
            raise ValueError("the model has no chat template; use /v1/completions")
        arguments = {"enable_thinking": False} if "reasoning_effort" in fields else {}
        try:
            prompt: str = self.tokenizer.apply_chat_template(
                messages,
                tools=self.shown_tools(messages, fields),
                add_generation_prompt=True,
                tokenize=False,
                **fields.get("chat_template_kwargs", {}) | arguments,
            )
        except (TemplateError, TypeError) as error:
            raise ValueError(f"the chat template failed: {error}") from error
        return prompt

    def shown_tools(self, messages: Sequence[dict[str, Any]], fields: Fields) -> list[object] | None:
        """Of several templates, only the one for tools prints past calls. An empty list chooses it."""
        if callable_tools(fields):
            return list(fields["tools"])
        has_calls = any(message.get("tool_calls") or message["role"] == "tool" for message in messages)
        return [] if has_calls and isinstance(self.tokenizer.chat_template, dict) else None

    def forced_call(self, fields: Fields) -> str:
        if fields.get("tool_choice", "auto") in ("auto", "none"):
            return ""
        text = CALL.decode() + "\n" if self.tagged else ""
        name, *others = callable_tools(fields)
        if others:
            return text + '{"name": "'
        return text + f'{{"name": "{name}", "{"arguments" if self.tagged else "parameters"}":'


def ends_with(prompt: str, *markers: bytes) -> bool:
    return prompt.rstrip().endswith(tuple(marker.decode() for marker in markers))


def variables_of(template: str) -> set[str]:
    plain = re.sub(r"{%-?\s*(end)?generation\s*-?%}", "", template)  # only transformers knows this tag
    try:
        return meta.find_undeclared_variables(
            Environment(extensions=["jinja2.ext.loopcontrols"]).parse(plain)
        )
    except TemplateError:
        return set()  # each chat is refused with the cause, and completions still work


def check_prompt(prompt: str, messages: Sequence[dict[str, Any]], fields: Fields) -> None:
    given = len(json.dumps([messages, fields], ensure_ascii=False))
    if len(prompt) > MAX_GROWTH * given + MAX_ADDED_CHARACTERS:
        raise ValueError(f"the chat template makes {len(prompt)} characters of the request's {given}")
    systems = [message["content"].strip() for message in messages if message["role"] == "system"]
    if len(systems) > 1 and not (systems[0] in prompt and systems[-1] in prompt):
        raise ValueError("the chat template takes only one system or developer message; join them")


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
