"""Tools, formats, reasoning and log-probabilities through OpenAI's Python SDK."""

import unittest
from typing import Any

from openai import BadRequestError, OpenAI, pydantic_function_tool
from openai.types.chat import ParsedChatCompletion
from pydantic import BaseModel

from cluster import Cluster, sdk


class Weather(BaseModel):
    town: str
    days: list[int]


QUESTION = {"role": "user", "content": "Will it rain?"}
FIELDS: dict[str, Any] = {
    "model": "fake",
    "tools": [pydantic_function_tool(Weather)],
    "response_format": Weather,
    "logprobs": True,
    "top_logprobs": 2,
    "presence_penalty": 0.5,
    "logit_bias": {"7": -100},
    "extra_body": {"min_p": 0.1, "chat_template_kwargs": {"enable_thinking": True}},
}


def whole(client: OpenAI, messages: list[Any]) -> ParsedChatCompletion[Any]:
    return client.chat.completions.parse(messages=messages, **FIELDS)


def streamed(client: OpenAI, messages: list[Any]) -> ParsedChatCompletion[Any]:
    with client.chat.completions.stream(messages=messages, **FIELDS) as stream:
        return stream.get_final_completion()


class FieldsTest(unittest.TestCase):
    def test_a_tool_is_called_and_its_result_answered(self) -> None:
        cluster = Cluster(self, gateways=1, step_delay="0s")
        (gateway,) = cluster.gateways()
        outcomes = []
        for url in gateway.url, cluster.proxy(gateway):
            client = self.enterContext(sdk(url))
            for ask in whole, streamed:
                (first,) = ask(client, [QUESTION]).choices
                assert first.message.tool_calls
                assert first.logprobs
                assert first.logprobs.content
                (call,) = first.message.tool_calls
                reasoning = first.message.to_dict()["reasoning_content"]
                self.assertEqual((first.finish_reason, call.function.name), ("tool_calls", "Weather"))
                self.assertIsInstance(call.function.parsed_arguments, Weather)
                self.assertEqual("".join(entry.token for entry in first.logprobs.content[:8]), reasoning)
                self.assertEqual(len(first.logprobs.content[0].top_logprobs), 2)

                result = {"role": "tool", "tool_call_id": call.id, "content": "Rain"}
                (second,) = ask(client, [QUESTION, first.message, result]).choices
                self.assertEqual(second.finish_reason, "stop")
                self.assertIsInstance(second.message.parsed, Weather)
                outcomes.append((call.function.arguments, first.logprobs.to_dict(), second.message.parsed))

            logprobs = (
                client.completions.create(model="fake", prompt="Hi", max_tokens=2, logprobs=1).choices[0].logprobs
            )
            self.assertEqual(logprobs and logprobs.text_offset, [0, 6])
            with self.assertRaises(BadRequestError) as refusal:
                client.completions.create(model="fake", prompt="Hi", extra_body={"temprature": 0})
            self.assertEqual(refusal.exception.param, "temperature")
        self.assertEqual(outcomes, [outcomes[0]] * 4)
