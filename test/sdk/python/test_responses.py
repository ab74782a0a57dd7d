"""The Responses API through OpenAI's Python SDK."""

import unittest
from typing import Any

from openai import BadRequestError, OpenAI
from openai.types.responses import ParsedResponse
from pydantic import BaseModel

from cluster import Cluster, sdk


class Forecast(BaseModel):
    sky: str


QUESTION = {"role": "user", "content": "Will it rain?"}
FIELDS: dict[str, Any] = {
    "model": "fake",
    "instructions": "Be brief",
    "tools": [{"type": "function", "name": "weather", "parameters": Forecast.model_json_schema()}],
    "text_format": Forecast,
    "reasoning": {"effort": "low"},
}


def whole(client: OpenAI, items: list[Any]) -> ParsedResponse[Any]:
    return client.responses.parse(input=items, **FIELDS)


def streamed(client: OpenAI, items: list[Any]) -> ParsedResponse[Any]:
    with client.responses.stream(input=items, **FIELDS) as stream:
        return stream.get_final_response()


class ResponsesTest(unittest.TestCase):
    def test_a_tool_is_called_and_its_result_answered(self) -> None:
        cluster = Cluster(self, gateways=1, step_delay="0s")
        (gateway,) = cluster.gateways()
        outcomes = set()
        for url in gateway.url, cluster.proxy(gateway):
            client = self.enterContext(sdk(url))
            for ask in whole, streamed:
                reasoning, call = ask(client, [QUESTION]).output
                assert reasoning.type == "reasoning"
                assert call.type == "function_call"
                result = {"type": "function_call_output", "call_id": call.call_id, "output": "Rain"}
                answer = ask(client, [QUESTION, reasoning, call, result])
                self.assertIsInstance(answer.output_parsed, Forecast)
                outcomes.add((reasoning.summary[0].text, call.arguments, answer.output_text))
            with self.assertRaises(BadRequestError) as caught:
                client.responses.create(model="fake", input="And then?", previous_response_id=answer.id)
            self.assertEqual(caught.exception.param, "previous_response_id")
        self.assertEqual(len(outcomes), 1)
