"""A chat's messages, as templates expect them."""

import json
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from typing import Any

Message = dict[str, Any]


def for_template(messages: Sequence[Message]) -> list[Message]:
    return [converted(message) for message in results_in_order(messages)]


def results_in_order(messages: Sequence[Message]) -> Iterator[Message]:
    """Most templates print no ids, so only a result's place says which call it answers."""
    unanswered: list[str] = []
    known: set[str] = set()
    for are_results, group in groupby(messages, lambda message: message["role"] == "tool"):
        run = list(group)
        if are_results:
            run, unanswered = matched(run, unanswered, known)
        else:
            unanswered = latest_calls(run) or unanswered
            known.update(filter(None, calls_in(run)))
        yield from run


def latest_calls(messages: list[Message]) -> list[str]:
    """Return the calls of the assistant's last turn that has any, which may be several messages."""
    turns = groupby(messages, lambda message: message["role"])
    return next(filter(None, reversed([calls_in(turn) for _, turn in turns])), [])


def calls_in(messages: Iterable[Message]) -> list[str]:
    return [call.get("id", "") for message in messages for call in message.get("tool_calls", ())]


def matched(results: list[Message], calls: list[str], known: set[str]) -> tuple[list[Message], list[str]]:
    """Return results in the order of the open calls, and the calls that are left."""
    waiting: dict[str, deque[Message]] = defaultdict(deque)
    for result in results:
        waiting[call_of(result)].append(result)
    if not calls or (known.isdisjoint(waiting) and waiting.keys().isdisjoint(calls)):
        return results, calls  # the client keeps no ids, so the order is all that there is
    answered, ordered = calls[: len(results)], []
    for call in answered:
        if not waiting[call]:
            raise ValueError(f"the call {call!r} has no result, so another's would pass for it")
        ordered.append(waiting[call].popleft())
    ordered += waiting.pop(answered[-1])  # more for the last call take no other's place
    if unknown := [call for call, left in waiting.items() if left]:
        raise ValueError(f"a result has the tool_call_id {min(unknown)!r}, which no open call has")
    return ordered, calls[len(answered) :]


def call_of(result: Message) -> str:
    return str(result.get("tool_call_id", ""))


def converted(message: Message) -> Message:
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
    except (ValueError, RecursionError):
        return function  # the model wrote it, and the chat must be able to go on
