"""An engine's own fields, parser and log-probabilities under the stock baton program."""

import json
import os
import shlex
import signal
import subprocess
import sys
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from test_cluster import BATON, EXAMPLE, PATIENCE, ROOT, TOKENS, Cluster, python_of, pythons_of, up, wake

CALLER = ["env", f"PYTHONPATH={ROOT / 'python'}", sys.executable, str(Path(__file__).with_name("caller.py"))]
TOOL = {"type": "function", "function": {"name": "note"}}


def modeltest(engine: list[str]) -> subprocess.CompletedProcess[str]:
    command = [str(BATON), "modeltest", "--stages=2", f"--engine={shlex.join(engine)}"]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


@pytest.mark.parametrize("engine", [CALLER, EXAMPLE])
def test_modeltest_passes_with_no_traceback(engine: list[str]) -> None:
    result = modeltest(engine)
    assert (result.returncode, result.stderr) == (0, "")


def test_modeltest_fails_after_a_traceback() -> None:
    result = modeltest([*CALLER, "--bad-close"])
    assert result.returncode != 0
    assert "fails: closing a state: RuntimeError: it cannot be freed" in result.stderr


def chat(cluster: Cluster, **fields: object) -> Iterator[dict[str, Any]]:
    """Yield each chunk's choice, with the completion's id taken out."""
    body = {"model": "caller", "messages": [{"role": "user", "content": "Hi"}], "stream": True, **fields}
    request = urllib.request.Request(f"{cluster.url}/v1/chat/completions", json.dumps(body).encode())
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        request, timeout=PATIENCE
    ) as reply:
        completion = reply.headers["X-Request-Id"].encode()
        for line in filter(bytes.strip, reply):
            if line.strip() != b"data: [DONE]":
                yield json.loads(line.removeprefix(b"data: ").replace(completion, b""))["choices"][0]


def test_a_tool_call_survives_the_last_stage_and_the_parser(tmp_path: Path) -> None:
    fields = {"tools": [TOOL], "logprobs": True, "top_logprobs": 1, "max_tokens": 10 * TOKENS}
    with up(tmp_path, shlex.join(CALLER)) as cluster:
        expected = list(chat(cluster, **fields))
        calls = [call for choice in expected for call in choice["delta"].get("tool_calls", ())]
        arguments = json.loads("".join(call["function"]["arguments"] for call in calls))
        assert (calls[0]["function"]["name"], len(arguments)) == ("note", 1 + 10 * TOKENS)
        assert arguments["prompt"] == len(json.dumps([[{"role": "user", "content": "Hi"}], [TOOL]]))
        assert expected[1]["delta"]["reasoning_content"] == "Hm."
        assert expected[1]["logprobs"]["content"][0]["token"] == str(arguments["1"])

        first_stages = [python_of(node) for node in cluster.nodes() if node["stage"] == 0]
        tokenizer, parser = pythons_of(cluster.nodes("gateways")[0])
        stream = chat(cluster, **fields)
        begun = [next(stream) for _ in range(20)]
        for pid in first_stages:
            os.kill(pid, signal.SIGSTOP)  # so that the chat cannot end first
        try:
            os.kill(cluster.busy_stage(2)["pid"], signal.SIGKILL)
            os.kill(tokenizer, signal.SIGKILL)
            os.kill(parser, signal.SIGKILL)
        finally:
            wake(first_stages)
        assert [*begun, *stream] == expected

        assert list(chat(cluster, max_tokens=1))[1]["delta"]["content"].isdigit()
        for name, value in ("tools", [TOOL, TOOL]), ("min_p", 0.5):
            with pytest.raises(urllib.error.HTTPError) as refusal:
                list(chat(cluster, **{name: value}))
            assert (refusal.value.code, json.load(refusal.value)["error"]["param"]) == (400, name)
