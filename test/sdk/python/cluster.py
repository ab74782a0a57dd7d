"""Runs a real cluster, and a proxy in front of it, for the length of a test."""

import itertools
import json
import socket
import subprocess
import tempfile
import time
import unittest
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from openai import OpenAI

BATON = Path(__file__).parents[3] / "bin" / "baton"  # `make test-sdk` builds it


def sdk(url: str) -> OpenAI:
    return OpenAI(base_url=f"{url}/v1", api_key="unused", max_retries=0)


def until(what: str, done: Callable[[], bool]) -> None:
    """Polls. A connection or a command that fails counts as "not yet"."""
    deadline = time.monotonic() + 60
    cause = None
    while time.monotonic() < deadline:
        try:
            if done():
                return
        except (OSError, subprocess.CalledProcessError) as error:
            cause = error
        time.sleep(0.02)
    raise TimeoutError(f"gave up waiting for {what}") from cause


def first_line(url: str) -> bytes:
    with urllib.request.urlopen(url) as reply:
        return bytes(reply.readline())


next_ports = itertools.count(11_000)  # below those that clusters and the directory's tests choose


def free_ports(count: int) -> int:
    """Returns the first of some ports in a row that are free."""
    while True:
        first, *_ = itertools.islice(next_ports, count)
        try:
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return first


@dataclass
class Gateway:
    pid: int
    url: str

    def until_live(self, count: int) -> None:
        """Waits until it is ready and runs so many generations."""

        def done() -> bool:
            beat = json.loads(first_line(f"{self.url}/pulse"))
            return bool(beat["ready"] and beat["live"] == count)

        until(f"{count} generations at {self.url}", done)


class Cluster:
    """One replica of two stages, which restarts nothing."""

    def __init__(self, test: unittest.TestCase, gateways: int, step_delay: str) -> None:
        self._test = test
        self._dir = test.enterContext(tempfile.TemporaryDirectory())
        shape = ["--replicas=1", "--stages=2", f"--gateways={gateways}", "--directories=1", "--step-delay", step_delay]
        self._run("up", "--dir", self._dir, f"--port={free_ports(gateways)}", "--no-restart", *shape)
        until("every gateway to serve", lambda: len(self.gateways()) == gateways)
        for gateway in self.gateways():
            gateway.until_live(0)

    def gateways(self) -> list[Gateway]:
        output = subprocess.check_output([BATON, "status", "--json", "--dir", self._dir], stderr=subprocess.DEVNULL)
        return [Gateway(g["pid"], g["url"]) for g in json.loads(output)["gateways"] if g["state"] == "serving"]

    def proxy(self, *gateways: Gateway) -> str:
        """Starts a proxy in front of some gateways, and returns its URL."""
        address = f"127.0.0.1:{free_ports(1)}"
        self._run("proxy", "--http", address, *(gateway.url for gateway in gateways))
        until("the proxy", lambda: bool(first_line(f"http://{address}/ready")))
        return f"http://{address}"

    def _run(self, *args: str) -> None:
        process = self._test.enterContext(subprocess.Popen([BATON, *args], stdout=subprocess.DEVNULL))
        self._test.addCleanup(process.terminate)
