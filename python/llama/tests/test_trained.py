"""A trained model under the stock baton program, against transformers. It downloads 270 MB, or fails."""

import os
import re
import signal
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from typing import Any

import openai
import pytest
import torch
from test_cluster import BATON, PATIENCE, Cluster, Process, eventually, python_of, up
from test_served import EVERY_TOKEN, command
from transformers import AutoModelForCausalLM, AutoTokenizer

MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
CHATS: Any = [
    [{"role": "user", "content": "Repeat: 你好世界 🌧 Zürich"}],
    [{"role": "user", "content": "Write a Python function that sorts a list."}],
    [
        {"role": "system", "content": "You tell long stories."},
        {"role": "user", "content": " ".join(f"Fern {n} grows by a stream." for n in range(20))},
        {"role": "assistant", "content": "That is a lot of ferns."},
        {"role": "user", "content": "Tell me about them."},
    ],
]
ROUNDING = 1e-3  # by which a log-probability may differ from that of transformers

Reply = list[tuple[int, float]]
"""Tokens, with their log-probabilities."""


class Reference:
    def __init__(self) -> None:
        self.tokenizer = AutoTokenizer.from_pretrained(MODEL)
        self.model = AutoModelForCausalLM.from_pretrained(MODEL, dtype=torch.float32)

    def prompt(self, chat: object) -> list[int]:
        return list(self.tokenizer.apply_chat_template(chat, add_generation_prompt=True, return_dict=False))

    def text_after(self, prompt: list[int], most: int) -> str:
        tokens = self.model.generate(torch.tensor([prompt]), max_new_tokens=most)[0, len(prompt) :]
        return str(self.tokenizer.decode(tokens, skip_special_tokens=True))

    @torch.inference_mode()
    def check(self, chat: object, reply: Reply) -> None:
        """One pass shows that each token is the likeliest, far sooner than generate would."""
        tokens, logprobs = zip(*reply, strict=True)
        logits = self.model(torch.tensor([[*self.prompt(chat), *tokens[:-1]]])).logits
        wanted = logits[0, -len(reply) :].log_softmax(1)
        assert logprobs == pytest.approx(wanted[range(len(reply)), tokens].tolist(), abs=ROUNDING)
        assert logprobs == pytest.approx(wanted.amax(1).tolist(), abs=ROUNDING)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    engine = command("-m", "baton_llama", MODEL)
    with up(tmp_path_factory.mktemp("cluster"), engine, "--gateways=2") as started:
        yield started


@pytest.fixture(scope="module")
def reference(cluster: Cluster) -> Reference:
    """It comes after the cluster, so that on a new machine all stages download at once."""
    return Reference()


@pytest.fixture(scope="module")
def client(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[openai.OpenAI]:
    """It asks through `baton proxy`, which resumes the streams of a lost gateway."""
    log = tmp_path_factory.mktemp("proxy") / "log"
    urls = [gateway["url"] for gateway in cluster.nodes("gateways")]
    arguments = [str(BATON), "proxy", "--http=127.0.0.1:0", *urls]

    def own_urls() -> set[str]:
        return {f"http://{each}" for each in re.findall(r"127\.0\.0\.1:\d+", log.read_text())} - {*urls}

    with log.open("w") as output, subprocess.Popen(arguments, stdout=output, stderr=output) as proxy:
        try:
            eventually(own_urls)
            (url,) = own_urls()
            direct = openai.DefaultHttpxClient(trust_env=False)
            with openai.OpenAI(
                base_url=f"{url}/v1", api_key="none", max_retries=0, timeout=PATIENCE, http_client=direct
            ) as opened:
                yield opened
        finally:
            proxy.kill()


def test_texts_are_those_of_generate(client: openai.OpenAI, reference: Reference) -> None:
    endings = set()
    for chat in CHATS:
        (choice,) = client.chat.completions.create(
            model=MODEL, messages=chat, temperature=0, max_tokens=32
        ).choices
        assert choice.message.content == reference.text_after(reference.prompt(chat), 32)
        endings.add(choice.finish_reason)
    assert endings == {"stop", "length"}

    text = "  In 1969,"
    (completion,) = client.completions.create(model=MODEL, prompt=text, temperature=0, max_tokens=8).choices
    assert completion.text == reference.text_after(reference.tokenizer.encode(text), 8)


def read(client: openai.OpenAI, chat: int, most: int, reply: Reply, enough: threading.Event) -> None:
    with client.chat.completions.create(
        model=MODEL,
        messages=CHATS[chat],
        stream=True,
        temperature=0,
        max_tokens=most,
        logprobs=True,
        extra_body=EVERY_TOKEN,
    ) as chunks:
        for chunk in chunks:
            (choice,) = chunk.choices
            entries = (choice.logprobs.content if choice.logprobs else None) or ()
            tokens = getattr(choice, "token_ids", None) or ()
            reply += zip(tokens, (entry.logprob for entry in entries), strict=True)
            if enough.is_set():
                return


def replies_through(client: openai.OpenAI, fault: AbstractContextManager[None]) -> list[Reply]:
    """Stream all chats from before a fault until well after it, however long it takes."""
    replies: list[Reply] = [[] for _ in CHATS]
    enough = threading.Event()
    with ThreadPoolExecutor(len(CHATS)) as pool:
        readers = [pool.submit(read, client, i, 4000, reply, enough) for i, reply in enumerate(replies)]

        def await_more(tokens: int) -> None:
            goals = [(reply, len(reply) + tokens) for reply in replies]
            eventually(lambda: all(len(reply) >= goal for reply, goal in goals))

        try:
            await_more(8)
            with fault:
                await_more(16)
        finally:
            enough.set()
            for reader in readers:
                reader.result()
    return replies


def busiest(cluster: Cluster, stage: int | None = None) -> Process:
    """Return a process of a stage, or a gateway, that has streams."""

    def busy() -> list[Process]:
        nodes = cluster.nodes("gateways" if stage is None else "endpoints")
        return [node for node in nodes if node["live"] and stage in (None, node.get("stage"))]

    eventually(busy)
    return max(busy(), key=lambda node: node["live"])


@contextmanager
def kill_stage(cluster: Cluster) -> Iterator[None]:
    stage = busiest(cluster, 1)
    os.kill(stage["pid"], signal.SIGKILL)
    yield
    cluster.await_replacement(stage)


@contextmanager
def kill_engine(cluster: Cluster) -> Iterator[None]:
    stage = busiest(cluster, 2)
    os.kill(python_of(stage), signal.SIGKILL)
    yield
    cluster.await_replacement(stage)


@contextmanager
def freeze_stage(cluster: Cluster) -> Iterator[None]:
    stage = busiest(cluster, 0)
    os.kill(stage["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(stage["pid"], signal.SIGCONT)


@contextmanager
def move_stage(cluster: Cluster) -> Iterator[None]:
    stage = busiest(cluster, 1)
    cluster.command("move", stage["name"])
    cluster.await_replacement(stage)
    yield


@contextmanager
def kill_gateway(cluster: Cluster) -> Iterator[None]:
    os.kill(busiest(cluster)["pid"], signal.SIGKILL)
    yield


@pytest.mark.parametrize("fault", [kill_stage, kill_engine, freeze_stage, move_stage, kill_gateway])
def test_a_fault_changes_no_bit(
    cluster: Cluster,
    client: openai.OpenAI,
    reference: Reference,
    fault: Callable[[Cluster], AbstractContextManager[None]],
) -> None:
    for chat, reply in enumerate(replies_through(client, fault(cluster))):
        reference.check(CHATS[chat], reply)
        alone: Reply = []
        read(client, chat, len(reply), alone, threading.Event())
        assert reply == alone
