"""Joins the machines' results into tables of where the time went."""

import argparse
import math
import statistics
import sys
from collections import Counter, defaultdict
from itertools import zip_longest
from pathlib import Path

import causes
from results import Event, Machine, Plan
from tables import header, row, spread

Roles = dict[str, list[Machine]]

FAILURES = ("failed", "abandoned", "malformed")
LOSSES = ("it stopped answering", "it exited")  # the reasons of moves that a lost stage caused
BEGAN_WITH_FAULT_MS = range(-200, 500)


def seconds_of(event: Event, loaders: list[Machine]) -> list[int]:
    return [second for second in range(event.at, event.until) if all(second in m.timeline for m in loaders)]


def steps_in(second: int, loaders: list[Machine]) -> float:
    return sum(loader.timeline[second][0] for loader in loaders)


def worst_waits(event: Event, loaders: list[Machine], own_stalls: bool) -> list[int]:
    """Each stream's worst extra wait, longest first. Without own_stalls, it leaves out a wait if the load
    machine itself was measured to stall for half of it."""
    worst: dict[tuple[int, int], int] = defaultdict(int)
    for number, loader in enumerate(loaders):
        for kind, request, begin, length, _ in loader.waits:
            if kind != "wait" or not event.holds(begin):
                continue
            if own_stalls or loader.stalled_ms(begin, begin + length) < length / 2:
                worst[number, request] = max(worst[number, request], length)
    return sorted(worst.values(), reverse=True)


def streams(events: list[Event], loaders: list[Machine]) -> None:
    header(
        "Event; The last stream's extra wait, ms; The 1,000th from last; The same two without load machines' stalls; "
        "Streams over 100 ms; Over 1 s; Over 5 s; Refused; Failed"
    )
    for event in events:
        every, clean = (worst_waits(event, loaders, own_stalls) for own_stalls in (True, False))
        ranked = [str(waits[n]) if n < len(waits) else "under 100" for waits in (every, clean) for n in (0, 999)]
        ends = Counter(
            wait.kind
            for loader in loaders
            for wait in loader.waits
            if event.holds(wait.begin + wait.length if wait.kind in FAILURES else wait.begin)
        )
        over = (sum(length > limit for length in every) for limit in (0, 1000, 5000))
        row(event, *ranked[:2], " / ".join(ranked[2:]), *over, ends["refused"], sum(ends[kind] for kind in FAILURES))


def tokens(events: list[Event], loaders: list[Machine], everyone: list[Machine]) -> None:
    header(
        "Event; 1,000 steps/s; Seconds until 90% of the first row's; "
        "Extra wait: typical / p99 of the median machine's worst second; First token: 50% / 99% / last; "
        "Longest stall by a host"
    )
    rates = [statistics.mean(steps_in(second, loaders) for second in seconds_of(event, loaders)) for event in events]
    for event, rate in zip(events, rates, strict=True):
        seconds = seconds_of(event, loaders)
        back = next((second - event.at for second in seconds if steps_in(second, loaders) >= 0.9 * rates[0]), "never")
        typical = statistics.median(m.timeline[second][1] for m in loaders for second in seconds)
        p99 = statistics.median(max(m.timeline[second][2] for second in seconds) for m in loaders)
        firsts = (w.length for m in loaders for w in m.waits if w.kind == "first" and event.holds(w.begin))
        stall = max(m.meter[second]["stall_ms"] for m in everyone for second in seconds if second in m.meter)
        row(event, round(rate / 1000), back, f"{typical:.0f} / {p99:.0f}", spread(firsts, 0.5, 0.99, 1), round(stall))


def starts(events: list[Event], roles: Roles) -> None:
    """Each cell has the ms at which half, 90% and all of the processes that got so far had, and how many did."""
    header("Start; Members serve; Stages have names; Gateways have names; Gateways serve")
    marks = (
        ("member", "is serving"),
        ("stage", "claimed a name"),
        ("gateway", "claimed a name"),
        ("gateway", "read the API keys"),
    )
    first = statistics.median(at for m in roles["gateway"] for at in m.logged("msg=starting", -math.inf, math.inf))
    stretches = [("The first", first, -math.inf, events[0].at)]
    stretches += [(str(e), e.at, e.at, e.until) for e in events if e.name.startswith("return")]
    for name, began, since, until in stretches:
        columns = (
            [(at - began) * 1000 for machine in roles[role] for at in machine.logged(words, since, until)]
            for role, words in marks
        )
        row(name, *(f"{spread(times, 0.5, 0.9, 1)} ({len(times)})" for times in columns))


def phases(events: list[Event], roles: Roles, token_ms: int) -> None:
    """Each cell has the ms after the fault at which half, 90% and all of the machines had finished that phase."""
    header("Event; First move; Last move; Last resume has arrived; Last token is back at a gateway; At a client")
    for event in events:
        fault = event.at * 1000
        columns: list[list[int]] = [[] for _ in range(5)]
        for gateway in roles["gateway"]:
            lines = [(kind, int(at), rest) for kind, at, _, *rest in gateway.history if event.follows(int(at))]
            moves = [at for kind, at, rest in lines if kind == "move" and rest[1] in LOSSES]
            resumes = [at for kind, at, _ in lines if kind == "resume"]
            backs = [
                at + int(rest[0])
                for kind, at, rest in lines
                if kind == "resume" or (kind == "gap" and at - fault in BEGAN_WITH_FAULT_MS)
            ]
            for column, times in enumerate((sorted(moves)[:1], moves, resumes, backs)):
                columns[column] += sorted(times)[-1:]
        for loader in roles["loader"]:
            hit = (w for w in loader.waits if w.kind == "wait" and w.begin - fault in BEGAN_WITH_FAULT_MS)
            columns[4] += sorted(w.begin + token_ms + w.length for w in hit)[-1:]
        row(event, *(spread((ms - fault for ms in column), 0.5, 0.9, 1) for column in columns))


def usage(events: list[Event], roles: Roles) -> None:
    header(
        "Event, first 2 s; Machines; baton, user %; baton, kernel %; Other work and the network %; Disk wait %; "
        "Withheld by the host %: 50% / 90% / most; Idle %; MB/s to disk; 1,000 segments/s; Resent/s"
    )
    for event in events:
        for role, group in roles.items():
            alive = [m for m in group if not m.was_hit(event)] or group  # a lost machine would pass for idle
            seen = [m.meter[second] for m in alive for second in (event.at, event.at + 1) if second in m.meter]
            mean = {name: statistics.mean(second[name] for second in seen) for name in seen[0]}
            busy = mean["user%"] + mean["kernel%"]
            own = mean["own_user%"], mean["own_kernel%"]
            row(
                event,
                role,
                *map(round, (*own, busy - sum(own), mean["disk%"])),
                spread((second["steal%"] for second in seen), 0.5, 0.9, 1),
                round(100 - busy - mean["disk%"] - mean["steal%"]),
                *map(round, (mean["written_kb"] / 1000, mean["segments"] / 1000, mean["resent"])),
            )


def copies(events: list[Event], roles: Roles) -> None:
    """It leaves out the machines that an event hit. Only the processes that scrape.py reads are counted."""
    header(
        "Event; A stage machine's 1,000 positions/s: stepped / rebuilt / copied to it; Its engines in a call, at once; "
        "Its MB/s sent, by second: 50% / 90% / most; Its MB with no copy: 50% / 90% / most; "
        "Exposed streams: typical / most"
    )
    for event in events:
        alive = [m for m in roles["stage"] if not m.was_hit(event)] or roles["stage"]
        seconds = seconds_of(event, roles["loader"])
        counters = [f'baton_stage_positions_total{{kind="{kind}"' for kind in ("step", "rebuilt", "copied")]
        *positions, busy = (
            sum(rise for m in alive for at, _, rise in m.rises(counter) if at in seconds) / len(alive) / len(seconds)
            for counter in (*counters, "baton_stage_busy_seconds_total")
        )
        sent = (m.meter[at].get("sent_kb", 0) / 1e3 for m in alive for at in seconds if at in m.meter)
        uncopied = (m.gauge('baton_stage_uncopied_bytes{copy="first"')[event.at : event.until] for m in alive)
        exposed = (m.gauge("baton_gateway_exposed_generations")[event.at : event.until] for m in roles["gateway"])
        row(
            event,
            " / ".join(f"{rate / 1000:.1f}" for rate in positions),
            f"{busy:.1f}",
            spread(sent, 0.5, 0.9, 1),
            spread((size / 1e6 for sizes in uncopied for size in sizes), 0.5, 0.9, 1),
            spread(map(sum, zip_longest(*exposed, fillvalue=0)), 0.5, 1),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path)
    parser.add_argument("folder", type=Path, help="holds each machine's results, at any depth")
    parser.add_argument("--seconds", action="store_true", help="print only what clients saw, with a row each second")
    args = parser.parse_args()

    everyone = [Machine(path.parent) for path in sorted(args.folder.rglob("machine.txt"))]
    roles = {role: [m for m in everyone if m.role == role] for role in ("stage", "gateway", "loader", "member")}
    loaders = roles["loader"]
    if not loaders or not all(loader.timeline for loader in loaders):
        sys.exit("a referee has not finished: checking tokens takes a while after the run")
    if not all((loader.folder / "waits.tsv.gz").exists() for loader in loaders):
        sys.exit("a load machine's waits.tsv.gz is missing, so its waits and refusals would count as none")
    plan = Plan(args.plan)
    events = plan.events(min(len(loader.timeline) for loader in loaders), args.seconds)
    streams(events, loaders)
    tokens(events, loaders, everyone)
    copies(events, roles)
    if not args.seconds:
        starts(events, roles)
        phases([e for e in events if e.name.startswith(("power", "cut", "kill", "freeze"))], roles, plan.token_ms)
        usage(events, roles)
        causes.verdicts(events, roles["gateway"])
        causes.cuts(events, loaders)
        causes.slow_stages(events, loaders, roles["gateway"])
        causes.worst_streams(events, loaders, roles["gateway"])
    print()
    for loader in loaders:
        print(loader.verdict[-1][:200])


if __name__ == "__main__":
    main()
