"""A chat's messages, as templates expect them."""

import json
from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import Any

Message = dict[str, Any]


def for_template(messages: Sequence[Message]) -> list[Message]:
    return [converted(message) for message in results_in_order(messages)]


def results_in_order(messages: Sequence[Message]) -> Iterator[Message]:
    """Most templates print no ids, so only a result's place says which call it answers."""
    unanswered: list[str] = []
    for are_results, group in groupby(messages, lambda message: message["role"] == "tool"):
        run = list(group)
        if are_results:
            run, unanswered = matched(run, unanswered)
        else:
            unanswered = latest_calls(run) or unanswered
        yield from run


def latest_calls(messages: list[Message]) -> list[str]:
    """Return the calls of the assistant's last turn that has any, which may be several messages."""
    turns = groupby(messages, lambda message: message["role"])
    calls = [
        [call.get("id", "") for each in turn for call in each.get("tool_calls", ())] for _, turn in turns
    ]
    return list(dict.fromkeys(next(filter(None, reversed(calls)), [])))


def matched(results: list[Message], calls: list[str]) -> tuple[list[Message], list[str]]:
    """Return results in the order of their calls, and the calls that are left."""
    answered = {call_of(result) for result in results}
    if answered.isdisjoint(calls):
        return results, calls  # the client keeps no ids, so the order is all that there is
    places = {call: place for place, call in enumerate(calls[: len(answered)])}
    if skipped := places.keys() - answered:
        raise ValueError(f"the call {min(skipped)!r} has no result, so another's would pass for it")
    if unknown := answered - places.keys():
        raise ValueError(f"a result has the tool_call_id {min(unknown)!r}, which no open call has")
    return sorted(results, key=lambda result: places[call_of(result)]), calls[len(answered) :]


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
