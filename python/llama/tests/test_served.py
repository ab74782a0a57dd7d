"""The engine under the stock baton program, asked through OpenAI's SDK."""

import os
import shlex
import signal
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import openai
import pytest
import torch
from openai.types.chat import ChatCompletionChunk, ChatCompletionMessage
from test_cluster import PATIENCE, Cluster, Process, baton, descendants, eventually, up
from tiny import ANSWER, ARGUMENTS, QUESTION, RESULT, THOUGHT, TOOLS, make_folder, teach
from transformers import AutoModelForCausalLM, AutoTokenizer

TESTS = Path(__file__).resolve().parent
STORY: Any = [{"role": "user", "content": "Why do ferns like the shade?"}]
EVERY_TOKEN = {"ignore_eos": True, "return_token_ids": True}


def thinking(enabled: bool) -> dict[str, object]:
    return {"chat_template_kwargs": {"enable_thinking": enabled}}


def command(*args: object) -> str:
    path = f"PYTHONPATH={TESTS.parent}:{TESTS.parent.parent}"
    return shlex.join(["env", path, sys.executable, *map(str, args)])


@pytest.mark.parametrize(
    ("flags", "verdict"),
    [(["--inexact"], "as an inexact"), ([], "as an exact"), (["--exact", "--dtype=bfloat16"], "as an exact")],
)
def test_modeltest_passes(folder: Path, flags: list[str], verdict: str) -> None:
    assert verdict in baton(
        "modeltest", "--stages=3", f"--engine={command('-m', 'baton_llama', folder, *flags)}"
    )


@dataclass
class Served:
    folder: Path
    cluster: Cluster
    client: openai.OpenAI
    killed: Process | None = None

    def ask(self, messages: Any, **options: Any) -> Iterator[ChatCompletionChunk]:  # noqa: ANN401 - the SDK's
        return iter(
            self.client.chat.completions.create(model="taught", messages=messages, stream=True, **options)
        )

    def arm(self) -> None:
        """Make the next reply stall, once every stage has a peer again."""
        if self.killed:
            self.cluster.await_replacement(self.killed)
        (self.folder / "stall").touch()

    def kill_stalled_stage(self) -> None:
        eventually(lambda: list(self.folder.glob("stalled.*")))
        (sign,) = self.folder.glob("stalled.*")
        sign.unlink()
        (stage,) = (node for node in self.cluster.nodes() if int(sign.suffix[1:]) in descendants(node["pid"]))
        os.kill(stage["pid"], signal.SIGKILL)
        self.killed = stage


@pytest.fixture(scope="module")
def taught(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return teach(make_folder(tmp_path_factory.mktemp("models") / "taught"))


@pytest.fixture(scope="module", params=["batched, with standbys", "exact, with rebuilds"])
def served(
    request: pytest.FixtureRequest, taught: Path, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Served]:
    exact = request.param.startswith("exact")
    engine = command(TESTS / "stalling.py", taught, *["--inexact"] * (not exact))
    with up(
        tmp_path_factory.mktemp("cluster"), engine, f"--standby={'never' if exact else 'always'}"
    ) as cluster:
        direct = openai.DefaultHttpxClient(trust_env=False)
        url = f"{cluster.url}/v1"
        with openai.OpenAI(
            base_url=url, api_key="none", max_retries=0, timeout=PATIENCE, http_client=direct
        ) as client:
            yield Served(taught, cluster, client)


def tokens_of(chunks: Iterator[ChatCompletionChunk]) -> list[int]:
    return [token for chunk in chunks for token in getattr(chunk.choices[0], "token_ids", None) or ()]


def test_an_answer_is_that_of_transformers_through_a_kill(served: Served) -> None:
    prompt = AutoTokenizer.from_pretrained(served.folder).apply_chat_template(STORY, return_dict=False)
    reference = AutoModelForCausalLM.from_pretrained(served.folder)
    reference.generation_config.eos_token_id = None
    wanted = reference.generate(torch.tensor([prompt]), max_new_tokens=120)[0, len(prompt) :].tolist()

    served.arm()
    chunks = served.ask(STORY, temperature=0, max_tokens=120, extra_body=EVERY_TOKEN)
    served.kill_stalled_stage()
    assert tokens_of(chunks) == wanted


def test_a_sampled_answer_is_the_same_through_a_kill(served: Served) -> None:
    options = {
        "temperature": 1.5,
        "seed": 7,
        "frequency_penalty": 1,
        "max_tokens": 120,
        "extra_body": EVERY_TOKEN,
    }
    wanted = tokens_of(served.ask(STORY, **options))
    assert len(wanted) == 120
    served.arm()
    chunks = served.ask(STORY, **options)
    served.kill_stalled_stage()
    assert tokens_of(chunks) == wanted


def test_a_tool_is_called_through_a_kill_in_its_arguments(served: Served) -> None:
    served.arm()
    chunks = served.ask(QUESTION, tools=TOOLS, temperature=0, extra_body=thinking(True))
    choices = []
    for chunk in chunks:
        choices.append(chunk.choices[0])
        if chunk.choices[0].delta.tool_calls:
            break
    served.kill_stalled_stage()
    choices += [chunk.choices[0] for chunk in chunks]

    pieces = [call for choice in choices for call in choice.delta.tool_calls or ()]
    functions = [piece.function for piece in pieces if piece.function]
    assert "".join(getattr(choice.delta, "reasoning_content", "") for choice in choices) == THOUGHT
    assert [function.name for function in functions if function.name] == ["weather"]
    assert "".join(function.arguments or "" for function in functions) == ARGUMENTS
    assert not any(choice.delta.content for choice in choices)
    assert choices[-1].finish_reason == "tool_calls"


def test_a_tools_result_is_answered(served: Served) -> None:
    def reply(messages: Any, thinks: bool) -> ChatCompletionMessage:  # noqa: ANN401 - the SDK's
        completion = served.client.chat.completions.create(
            model="taught", messages=messages, tools=TOOLS, temperature=0, extra_body=thinking(thinks)
        )
        return completion.choices[0].message

    calling = reply(QUESTION, True)
    (call,) = calling.tool_calls or []
    result = {"role": "tool", "tool_call_id": call.id, "content": RESULT}
    assert reply([*QUESTION, calling, result], False).content == ANSWER


def test_logprobs_arrive(served: Served) -> None:
    (choice,) = served.client.chat.completions.create(
        model="taught", messages=STORY, temperature=0, max_tokens=1, logprobs=True, top_logprobs=3
    ).choices
    assert choice.logprobs
    (entry,) = choice.logprobs.content or []
    best, second, third = (top.logprob for top in entry.top_logprobs)
    assert 0 > entry.logprob == best > second > third


def test_a_misspelt_template_argument_is_named(served: Served) -> None:
    with pytest.raises(openai.BadRequestError, match="enable_thinkng") as refusal:
        served.ask(STORY, extra_body={"chat_template_kwargs": {"enable_thinkng": True}})
    assert refusal.value.param == "chat_template_kwargs"


def test_each_counted_token_has_a_text(served: Served) -> None:
    body = {"prompt": "<|im_start|>é<|im_end|>", "return_token_strs": True}
    reply = served.client.post(f"{served.cluster.url}/tokenize", body=body, cast_to=object)
    assert isinstance(reply, dict)
    assert reply["token_strs"] == ["<|im_start|>", r"bytes:\xc3", r"bytes:\xa9", "<|im_end|>"]
