"""Drives a real cluster with OpenAI's Python SDK."""

import os
import signal
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from openai import OpenAI
from openai.types.chat import ChatCompletion, ChatCompletionMessageParam

from cluster import Cluster, sdk

TOKENS = 250  # about ten seconds
# The prompt is the chat's template, so all four calls have one answer.
PROMPT = "user: Hello\nassistant:"
MESSAGES: list[ChatCompletionMessageParam] = [{"role": "user", "content": "Hello"}]


class Answer(NamedTuple):
    """What must be the same with and without a fault."""

    text: str | None
    finish: str
    tokens: int | None
    ids: int = 1


def completion(client: OpenAI) -> Answer:
    reply = client.completions.create(model="fake", prompt=PROMPT, max_tokens=TOKENS)
    assert reply.usage
    return Answer(reply.choices[0].text, reply.choices[0].finish_reason, reply.usage.completion_tokens)


def streamed_completion(client: OpenAI) -> Answer:
    chunks = list(
        client.completions.create(
            model="fake", prompt=PROMPT, max_tokens=TOKENS, stream=True, stream_options={"include_usage": True}
        )
    )
    choices = [choice for chunk in chunks for choice in chunk.choices]
    text = "".join(choice.text for choice in choices)
    usage = chunks[-1].usage
    assert usage
    return Answer(text, choices[-1].finish_reason, usage.completion_tokens, len({chunk.id for chunk in chunks}))


def chat_answer(reply: ChatCompletion) -> Answer:
    (choice,) = reply.choices
    assert choice.message.role == "assistant"
    assert reply.usage
    return Answer(choice.message.content, choice.finish_reason, reply.usage.completion_tokens)


def chat(client: OpenAI) -> Answer:
    return chat_answer(client.chat.completions.create(model="fake", messages=MESSAGES, max_completion_tokens=TOKENS))


def streamed_chat(client: OpenAI) -> Answer:
    with client.chat.completions.stream(
        model="fake", messages=MESSAGES, max_completion_tokens=TOKENS, stream_options={"include_usage": True}
    ) as stream:
        ids = {event.chunk.id for event in stream if event.type == "chunk"}
        # get_final_completion raises at the finish reason "length".
        return chat_answer(stream.current_completion_snapshot)._replace(ids=len(ids))


CALLS = [completion, streamed_completion, chat, streamed_chat]


class SDKTest(unittest.TestCase):
    def test_the_proxy_hides_a_freeze_and_a_kill_of_gateways(self) -> None:
        cluster = Cluster(self, gateways=3, step_delay="20ms")
        a, b, untouched = cluster.gateways()
        proxied = self.enterContext(sdk(cluster.proxy(a, b)))
        self.assertEqual([model.id for model in proxied.models.list()], ["fake"])
        threads = self.enterContext(ThreadPoolExecutor(len(CALLS) + 1))
        clean = threads.submit(completion, self.enterContext(sdk(untouched.url)))
        answers = [threads.submit(call, proxied) for call in CALLS]

        # Whichever gateway a call starts at, it meets a freeze and then the kill.
        for frozen, other in (a, b), (b, a):
            os.kill(frozen.pid, signal.SIGSTOP)
            try:
                other.until_live(len(CALLS))
            finally:
                os.kill(frozen.pid, signal.SIGCONT)
            frozen.until_live(0)
        os.kill(a.pid, signal.SIGKILL)
        b.until_live(len(CALLS))

        self.assertEqual(clean.result().tokens, TOKENS)
        self.assertEqual([answer.result() for answer in answers], [clean.result()] * len(CALLS))

    def test_a_resumable_stream_with_keep_alives_reads_like_any_other(self) -> None:
        cluster = Cluster(self, gateways=1, step_delay="700ms")  # over a second for each token
        (gateway,) = cluster.gateways()
        for url in gateway.url, cluster.proxy(gateway):
            with self.subTest(url), sdk(url) as client:
                want = client.completions.create(model="fake", prompt=PROMPT, max_tokens=2).choices[0].text
                with client.completions.with_streaming_response.create(
                    model="fake", prompt=PROMPT, max_tokens=2, stream=True, extra_body={"resumable": True}
                ) as reply:
                    self.assertRegex(reply.text(), r"(?ms)^id: .*^:.*^id: ", "no keep-alive between the tokens")
                    self.assertEqual("".join(chunk.choices[0].text for chunk in reply.parse()), want)
