"""Says what verdicts, and the streams that waited longest, waited for, from gateways' histories."""

import math
import re
from collections import Counter, defaultdict
from typing import NamedTuple

from results import Event, Machine, Wait
from tables import header, row, spread

TOLD = 8  # streams of each event get a row of their own
WORST = 1000
LONG_WAIT_MS = 300
SLACK_MS = 250  # a gateway's record of a wait begins a token earlier, on another clock


class Line(NamedTuple):
    """One of digest.py's."""

    gateway: Machine
    kind: str
    at: int
    rest: list[str]

    def __str__(self) -> str:
        if self.kind == "move":
            name, reason, silent, waited_for = self.rest
            verdict = f" for {silent} ms, and the verdict waited for {waited_for}" if waited_for else ""
            return f"left {name}: {reason}{verdict}"
        length, causes = self.rest
        stalled = self.gateway.stalled_ms(self.at, self.at + int(length))
        what = "resumed at" if self.kind == "resume" else "stopped at"
        return (
            f"{what} {self.gateway.name} (stalled {stalled:.0f} ms), with a token {length} ms later ({brief(causes)})"
        )


def brief(causes: str) -> str:
    """Leaves out what the lines of the moves say."""
    return "; ".join(cause for cause in causes.split("; ") if not cause.startswith("stage "))[:300]


def by_stream(gateways: list[Machine]) -> dict[str, list[Line]]:
    lines = defaultdict(list)
    for gateway in gateways:
        for kind, at, stream, *rest in gateway.history:
            lines[stream].append(Line(gateway, kind, int(at), rest))
    return lines


def verdicts(events: list[Event], gateways: list[Machine]) -> None:
    """A verdict is one gateway's, on one stage. Those of a row with no loss were on healthy stages."""
    header(
        "Event; The verdict waited last for; Verdicts; Stages; Silent for, ms: 50% / 90% / last; "
        "First move, ms after the event"
    )
    firsts: dict[tuple[str, str, int, str], int] = {}
    for gateway in gateways:
        for kind, moved, _, *rest in gateway.history:
            if kind == "move" and rest[3]:
                verdict = gateway.name, rest[0], int(rest[2]), rest[3]
                firsts[verdict] = min(int(moved), firsts.get(verdict, int(moved)))
    for event in events:
        groups = defaultdict(list)
        for (_, stage, silent, waited_for), at in firsts.items():
            if event.holds(at):
                groups[waited_for].append((stage, silent, at - event.at * 1000))
        for waited_for, group in sorted(groups.items()):
            stages, silences, times = zip(*group, strict=True)
            row(event, waited_for, len(group), len(set(stages)), *(spread(ms, 0.5, 0.9, 1) for ms in (silences, times)))


def cuts(events: list[Event], loaders: list[Machine]) -> None:
    header("Event; Streams that proxies took from silent gateways; From so many; From lagging ones; From so many")
    for event in events:
        cells = []
        for cause in ("silent", "lagging"):
            taken: Counter[str] = Counter()
            for loader in loaders:
                for second, name, rise in loader.rises("baton_proxy_cut_total"):
                    if event.at <= second < event.until and f'"{cause}"' in name:
                        taken[name] += round(rise)
            cells += [taken.total(), len(taken)]
        row(event, *cells)


def longest(event: Event, loaders: list[Machine]) -> list[tuple[Wait, Machine]]:
    """Each stream's worst wait, longest first."""
    waits = [(w, loader) for loader in loaders for w in loader.waits if w.kind == "wait" and event.holds(w.begin)]
    waits.sort(key=lambda pair: pair[0].length)
    return sorted({(w.request, m): (w, m) for w, m in waits}.values(), key=lambda pair: -pair[0].length)[:WORST]


def during(wait: Wait, lines: dict[str, list[Line]]) -> list[Line]:
    own = (line for line in lines.get(wait.stream, []) if -SLACK_MS <= line.at - wait.begin <= wait.length + SLACK_MS)
    return sorted(own, key=lambda line: line.at)


def worst_streams(events: list[Event], loaders: list[Machine], gateways: list[Machine]) -> None:
    lines, worst = by_stream(gateways), [(event, longest(event, loaders)) for event in events]
    header(
        f"Event; Of the {WORST} longest waits, those that; Waits; Extra ms: 50% / 90% / last; "
        "Ms until the last resume or move; The commonest gateway, and its waits"
    )
    for event, waits in worst:
        groups = defaultdict(list)
        for wait, _ in waits:
            story = during(wait, lines)
            turns = [line for line in story if line.kind != "gap"]
            groups[kind_of(turns)].append((wait.length, turns[-1].at - wait.begin if turns else 0, story[-1:]))
        for kind, group in sorted(groups.items()):
            lengths, turned, lasts = zip(*group, strict=True)
            commonest = Counter(line.gateway.name for last in lasts for line in last).most_common(1) or [("-", 0)]
            times = (spread(ms, 0.5, 0.9, 1) for ms in (lengths, turned))
            row(event, kind, len(group), *times, ": ".join(map(str, commonest[0])))

    header("Event; Extra ms; Its last token, ms after the event; Its load machine's stall, ms; Then, at those ms")
    for event, waits in worst:
        fault = event.at * 1000
        for wait, loader in waits[:TOLD]:
            told = ". ".join(f"{line.at - fault}: {line}" for line in during(wait, lines))
            stalled = loader.stalled_ms(wait.begin, wait.begin + wait.length)
            row(event, wait.length, wait.begin - fault, round(stalled), told or "No gateway has a record of it")


def slow_stages(events: list[Event], loaders: list[Machine], gateways: list[Machine]) -> None:
    """Sets the waits of streams that left slow stages beside those of streams that stayed on them."""
    header("Event; Streams on slow stages, with a long gap and no other fault; Waits; Extra ms: 50% / 90% / last")
    lines = by_stream(gateways)
    stories = [(w, during(w, lines)) for loader in loaders for w in loader.waits if w.kind == "wait"]
    for event in events:
        groups = defaultdict(list)
        for wait, story in stories:
            if event.holds(wait.begin) and wait.length >= LONG_WAIT_MS and (way := way_off_slow(story)):
                groups[way].append(wait.length)
        for way, lengths in sorted(groups.items()):
            row(event, way, len(lengths), spread(lengths, 0.5, 0.9, 1))


def way_off_slow(story: list[Line]) -> str:
    """An heir reads from the stage before, so it matters whether that had left."""
    slow = {s for line in story if line.kind == "gap" for s in re.findall(r"/s(\d+) was slow", line.rest[1])}
    turns = [line for line in story if line.kind != "gap"]
    if not slow or any(line.kind == "resume" or line.rest[3] for line in turns):
        return ""
    left = {int(line.rest[0].rpartition("/s")[2]): line.at for line in reversed(turns) if line.rest[1] == "it is slow"}
    if not left:
        return "stayed"
    early = any(str(stage - 1) in slow and left.get(stage - 1, math.inf) > at + SLACK_MS for stage, at in left.items())
    return "left a stage well ahead of the slow one before it" if early else "left in order, or together"


def kind_of(turns: list[Line]) -> str:
    resumes = sum(line.kind == "resume" for line in turns)
    if resumes:
        return "resumed" if resumes == 1 else "resumed again"
    if not turns:
        return "stayed where they were"
    _, reason, _, waited_for = turns[-1].rest
    return f"moved after a verdict that waited for {waited_for}" if waited_for else f"moved: {reason}"
