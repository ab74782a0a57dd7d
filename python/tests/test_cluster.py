"""The example under the stock baton program, which `make build` puts in bin/. It needs ps."""

import json
import os
import re
import shlex
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest

ROOT = Path(__file__).resolve().parents[2]
BATON = ROOT / "bin" / "baton"
EXAMPLE = [sys.executable, str(ROOT / "python" / "example.py")]
PATIENCE = 180  # seconds for anything that must happen; it is no speed goal
TOKENS = 400

Process = dict[str, Any]
"""An entry of `baton status --json`."""


def baton(*args: str) -> str:
    """The timeout only ends a hang. Testing a real engine can take minutes on a busy machine."""
    return subprocess.run([BATON, *args], stdout=subprocess.PIPE, text=True, check=True, timeout=900).stdout


def eventually(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def running() -> dict[int, tuple[int, str]]:
    """Return the parent and the command of every process that has not exited."""
    table = subprocess.check_output(["ps", "-Aww", "-o", "pid=,ppid=,stat=,args="], text=True)
    rows = (line.split(maxsplit=3) for line in table.splitlines())
    return {int(pid): (int(parent), args) for pid, parent, state, args in rows if not state.startswith("Z")}


def descendants(pid: int) -> list[int]:
    processes = running()
    found = [pid]
    for ancestor in found:
        found += [child for child, (parent, _) in processes.items() if parent == ancestor]
    return found[1:]


def pythons_of(node: Process) -> list[int]:
    processes = running()
    return [pid for pid in descendants(node["pid"]) if processes[pid][1].startswith(sys.executable)]


def python_of(node: Process) -> int:
    (pid,) = pythons_of(node)
    return pid


def wake(pids: list[int]) -> None:
    """Let stopped engines go on. On a slow machine, their stages may have given them up."""
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)


class Cluster:
    def __init__(self, folder: Path, url: str) -> None:
        self.folder = folder
        self.url = url

    def command(self, *args: str) -> str:
        return baton(*args, f"--dir={self.folder}")

    def nodes(self, kind: str = "endpoints") -> list[Process]:
        status = json.loads(self.command("status", "--json"))
        return [node for node in status[kind] if node["state"] == "serving"]

    def busy_stage(self, stage: int = 1) -> Process:
        """Return the process that runs a stage of the one generation, by default the middle one."""
        deadline = time.monotonic() + PATIENCE
        while len(busy := [node for node in self.nodes() if node["stage"] == stage and node["live"]]) != 1:
            assert time.monotonic() < deadline
        return busy[0]

    def await_replacement(self, stage: Process) -> None:
        eventually(lambda: any(n["name"] == stage["name"] and n["pid"] != stage["pid"] for n in self.nodes()))

    def chat(self, tokens: int = TOKENS, role: str = "user") -> Iterator[str]:
        body = {
            "model": "example",
            "messages": [{"role": role, "content": "Why do ferns like the shade?"}],
            "stream": True,
            "seed": 7,
            "max_tokens": tokens,
            "ignore_eos": True,
            "return_token_ids": True,
        }
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(
            f"{self.url}/v1/chat/completions", json.dumps(body).encode(), headers
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            request, timeout=PATIENCE
        ) as reply:
            for line in filter(bytes.strip, reply):
                if line.strip() == b"data: [DONE]":
                    return
                event = json.loads(line.removeprefix(b"data: "))
                assert "error" not in event
                (choice,) = event["choices"]
                if choice.get("token_ids"):
                    yield choice["delta"].get("content", "")
        pytest.fail("the stream was cut short")

    def chat_through(self, fault: Callable[[Process], object]) -> list[str]:
        """The first stage is held still while the fault is aimed, so that the chat cannot end first."""
        stream = self.chat()
        first_stages = [python_of(node) for node in self.nodes() if node["stage"] == 0]
        text = [next(stream) for _ in range(20)]
        for pid in first_stages:
            os.kill(pid, signal.SIGSTOP)
        try:
            victim = self.busy_stage()
            fault(victim)
        finally:
            wake(first_stages)
        return [*text, *stream]


@contextmanager
def up(folder: Path, engine: str, *more_flags: str) -> Iterator[Cluster]:
    flags = [f"--dir={folder}", "--port=0", "--directories=1", "--stages=3", f"--engine={engine}"]
    with subprocess.Popen([BATON, "up", *flags, *more_flags], stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        try:
            ready = next(line for line in process.stdout if line.startswith("Ready"))
            yield Cluster(folder, re.findall(r"http://[\d.]+:\d+", ready)[0])
        finally:
            started = set(descendants(process.pid))
            process.terminate()
    eventually(lambda: not started & running().keys())


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with up(tmp_path, shlex.join(EXAMPLE)) as started:
        yield started


@pytest.mark.parametrize(("flags", "verdict"), [([], "as an exact"), (["--inexact"], "as an inexact")])
def test_modeltest_passes(flags: list[str], verdict: str) -> None:
    assert verdict in baton("modeltest", "--stages=3", f"--engine={shlex.join(EXAMPLE + flags)}")


@pytest.mark.parametrize("fault", ["kill", "drain", "kill python"])
def test_a_chat_goes_on_through(cluster: Cluster, fault: str) -> None:
    ended: set[int] = set()

    def strike(stage: Process) -> None:
        ended.update([stage["pid"], *descendants(stage["pid"])])
        target = python_of(stage) if fault == "kill python" else stage["pid"]
        os.kill(target, signal.SIGTERM if fault == "drain" else signal.SIGKILL)

    expected = list(cluster.chat())
    assert len(expected) == TOKENS
    assert cluster.chat_through(strike) == expected
    eventually(lambda: not ended & running().keys())


@pytest.mark.skipif(sys.platform != "linux", reason="only there does a stage watch its engine's processes")
def test_a_stopped_python_is_given_up_before_its_longest_call(cluster: Cluster) -> None:
    expected = list(cluster.chat())
    assert cluster.chat_through(lambda stage: os.kill(python_of(stage), signal.SIGSTOP)) == expected
    logs = cluster.folder / "logs"
    eventually(
        lambda: any("is stopped in a call" in log.read_text() for log in logs.glob("example-*-s1.log"))
    )


def test_an_inexact_chat_goes_on_through_a_kill(tmp_path: Path) -> None:
    # With no standby copy the stage is rebuilt in chunks, which gives other bytes.
    with up(tmp_path, shlex.join([*EXAMPLE, "--inexact"]), "--standby=never") as cluster:
        assert len(cluster.chat_through(lambda stage: os.kill(stage["pid"], signal.SIGKILL))) == TOKENS


def test_an_idle_stage_is_replaced_when_its_python_dies(cluster: Cluster) -> None:
    stage = cluster.nodes()[0]
    os.kill(python_of(stage), signal.SIGKILL)
    cluster.await_replacement(stage)


@pytest.mark.parametrize("fault", ["crash", "hang"])
def test_a_prompt_that_ends_engines_is_barred(tmp_path: Path, fault: str) -> None:
    engine = shlex.join([sys.executable, str(Path(__file__).with_name("faulty.py")), fault])
    body = json.dumps({"model": "example", "prompt": "a ~ b", "max_tokens": 4}).encode()
    with up(tmp_path, engine, "--stages=1", "--replicas=4") as cluster:
        before = {node["pid"] for node in cluster.nodes()}
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(f"{cluster.url}/v1/completions", body, headers)
        for _ in range(2):
            with pytest.raises(urllib.error.HTTPError) as refusal:
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=PATIENCE)
            assert json.load(refusal.value)["error"]["code"] == "poisonous_request"
        eventually(lambda: len(before & running().keys()) == 1)
        assert len(list(cluster.chat(10))) == 10


def test_a_gateway_outlives_its_python(cluster: Cluster) -> None:
    expected = list(cluster.chat(10))
    (gateway,) = cluster.nodes("gateways")
    os.kill(python_of(gateway), signal.SIGKILL)
    assert list(cluster.chat(10)) == expected
    assert [node["pid"] for node in cluster.nodes("gateways")] == [gateway["pid"]]


def test_the_client_learns_why_the_chat_template_refused(cluster: Cluster) -> None:
    with pytest.raises(urllib.error.HTTPError) as refusal:
        next(cluster.chat(role="system"))
    assert refusal.value.code == 400
    assert "cannot end with a system message" in json.load(refusal.value)["error"]["message"]


def test_an_engine_that_listens_serves_every_node(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)  # a whole path may be too long for a socket
    with subprocess.Popen([*EXAMPLE, "--listen", "engine.sock"]) as engine:
        try:
            eventually(Path("engine.sock").exists)
            with up(tmp_path / "cluster", "unix:engine.sock") as cluster:
                assert len(list(cluster.chat(10))) == 10
        finally:
            engine.kill()
