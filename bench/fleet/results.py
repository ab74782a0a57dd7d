"""Reads a plan's events, and what each machine left after a run."""

import gzip
import re
import subprocess
from dataclasses import dataclass
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

EARLY_MS = 200  # a wait begins at the token before its fault
ID_LENGTH = 10  # of the end of a completion's id, as digest.py keeps it
FAULT_WINDOW_MS = 4000
AFTERMATH_S = 60  # in which the last waits end
UNDONE = ("power", "kill")  # actions after which machines start again, which is an event of its own


@dataclass
class Event:
    """A stretch of the run, in seconds, that lasts until the next event."""

    at: int
    until: int
    name: str

    def holds(self, ms: int) -> bool:
        return self.at * 1000 <= ms + EARLY_MS < self.until * 1000

    def follows(self, ms: int) -> bool:
        return self.holds(ms) and ms < self.at * 1000 + FAULT_WINDOW_MS

    def __str__(self) -> str:
        return f"{self.at} {self.name}"


class Plan:
    def __init__(self, path: Path) -> None:
        script = '. "$0"; echo $((stages * (step_delay_ms + call_cost_ms))) "$events"'
        token_ms, *lines = subprocess.check_output(["bash", "-c", script, path], text=True).splitlines()
        self.token_ms = int(token_ms)
        self.names: dict[int, str] = {}
        for at, action, target, _, count, lasts in map(str.split, filter(None, lines)):
            what = target if target in ("all", "zone") else f"{count} {target}"
            self.names[int(at)] = "calm" if action == "calm" else f"{action}: {what}"
            if action in UNDONE:
                self.names[int(at) + int(lasts)] = f"return: {what}"

    def events(self, end: int, each_second: bool) -> list[Event]:
        starts = [at for at in (range(end) if each_second else sorted(self.names)) if at < end]
        ends = [*starts[1:], end + AFTERMATH_S]
        return [Event(at, until, self.names.get(at, "")) for at, until in zip(starts, ends, strict=True)]


class Wait(NamedTuple):
    """A line of the referee's -waits, in ms."""

    kind: str
    request: int
    begin: int
    length: int
    stream: str  # the end of the completion's id, for a wait between tokens


class Machine:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.role, _, _, _, start, self.name = (folder / "machine.txt").read_text().split()
        self.start = int(start)

    def was_hit(self, event: Event) -> bool:
        path = self.folder / "hit.tsv"
        return path.exists() and any(line.split()[0] == str(event.at) for line in path.read_text().splitlines())

    def rows(self, name: str) -> list[list[str]]:
        path = self.folder / name
        text = gzip.decompress(path.read_bytes()).decode() if path.exists() else ""
        return [line.split("\t") for line in text.splitlines()]

    @cached_property
    def logs(self) -> list[list[str]]:
        return [[line for line, *_ in self.rows(log.name)] for log in self.folder.glob("*.log.gz")]

    def logged(self, words: str, since: float, until: float) -> list[float]:
        """When each of this machine's logs first had those words in that stretch, in seconds of the run."""
        firsts = []
        for log in self.logs:
            stamps = (line.split()[0].removeprefix("time=") for line in log if words in line)
            times = (datetime.fromisoformat(stamp).timestamp() - self.start for stamp in stamps)
            firsts += [at for at in times if since <= at < until][:1]
        return firsts

    @cached_property
    def meter(self) -> dict[int, dict[str, float]]:
        names, *rows = (line.split() for line in (self.folder / "meter.tsv").read_text().splitlines())
        return {int(row[0]): dict(zip(names, map(float, row), strict=True)) for row in rows}

    def stalled_ms(self, begin: int, end: int) -> float:
        """For how long this machine's host kept a core from it between those ms: each second's longest stall."""
        seconds = range(begin // 1000, end // 1000 + 1)
        return sum(self.meter[second]["stall_ms"] for second in seconds if second in self.meter)

    @cached_property
    def late_ms(self) -> int:
        """How long after the run's start this machine's referee began, and so its clock."""
        began = re.search(r"traffic began at (\S+);", "\n".join(self.verdict))
        return round((datetime.fromisoformat(began[1]).timestamp() - self.start) * 1000) if began else 0

    @cached_property
    def waits(self) -> list[Wait]:
        return [
            Wait(kind, int(request), int(begin) + self.late_ms, int(length), detail.strip('"')[-ID_LENGTH:])
            for kind, request, begin, length, detail in self.rows("waits.tsv.gz")
        ]

    @cached_property
    def metrics(self) -> list[list[str]]:
        return self.rows("metrics.tsv.gz")

    def rises(self, counter: str) -> list[tuple[int, str, float]]:
        """The second, the name with its labels, and the rise, of each time that one of scrape.py's counters rose."""
        last: dict[tuple[str, str], float] = {}
        rises = []
        for second, process, name, value in self.metrics:
            if name.startswith(counter):
                if (rise := float(value) - last.get((process, name), 0)) > 0:
                    rises.append((int(second), name, rise))
                last[process, name] = float(value)
        return rises

    def gauge(self, name: str) -> list[float]:
        """By second, the sum of one of scrape.py's gauges over this machine's processes, as last seen."""
        latest: dict[str, float] = {}
        sums: list[float] = []
        for second, process, full_name, value in self.metrics:
            sums += [sum(latest.values())] * (int(second) - len(sums))
            if full_name.startswith(name):
                latest[process] = float(value)
        return [*sums, sum(latest.values())]

    @cached_property
    def history(self) -> list[list[str]]:
        return self.rows("history.tsv.gz")

    @cached_property
    def verdict(self) -> list[str]:
        return (self.folder / "referee.txt").read_text().splitlines()

    @cached_property
    def timeline(self) -> dict[int, list[float]]:
        """By second: steps, the typical extra wait, the slowest 1%, and the rest of the referee's -timeline."""
        rows = (line.replace("s ", " ", 1).split() for line in self.verdict if re.match(r" *\d+s ", line))
        return {int(row[0]): [float(cell) for cell in row[1:]] for row in rows}
