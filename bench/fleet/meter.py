"""Prints, for each second of a run, what this machine did, and how long its host kept a core from it.

Usage: meter.py START SECONDS PROGRAM all|one|none. The last says how many cores to watch for such stalls.
"""

import multiprocessing
import os
import sys
import time
from multiprocessing.sharedctypes import SynchronizedArray
from pathlib import Path

TICK = 0.01


def watch(core: int, start: int, stalls: "SynchronizedArray[float]") -> None:
    # At real-time priority no process on this machine can delay the wake-up, so what is left is the host's doing.
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
    while (before := time.time()) < start + len(stalls):
        time.sleep(TICK)
        now = time.time()
        if 0 <= (second := int(now - start)) < len(stalls):
            stalls[second] = max(stalls[second], now - before - TICK)


def cpu_of(program: str, seen: dict[str, tuple[int, int]]) -> tuple[int, int]:
    """The user and kernel ticks of every process with that name, those that have exited too."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            name, _, rest = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(")")
        except OSError:
            continue
        if name == program:
            fields = rest.split()
            seen[pid] = int(fields[11]), int(fields[12])
    return sum(user for user, _ in seen.values()), sum(kernel for _, kernel in seen.values())


def sent_kb() -> int:
    """On the busiest interface, since a tunnel's bytes pass through two."""
    rows = (line.split() for line in Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:])
    return max((int(row[9]) for row in rows if row[0] != "lo"), default=0) // 1000


def counters(program: str, seen: dict[str, tuple[int, int]]) -> list[int]:
    user, nice, system, idle, wait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    vmstat = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    rows = [
        line.split()
        for name in ("snmp", "netstat")
        for line in Path(f"/proc/net/{name}").read_text().splitlines()
        if line.startswith("Tcp")
    ]
    tcp = dict(zip(rows[0] + rows[2], rows[1] + rows[3], strict=True))
    queued = int(Path("/proc/pressure/cpu").read_text().split("total=")[1].split()[0])
    return [
        user + nice,
        system + irq + softirq,
        idle,
        wait,
        steal,
        *cpu_of(program, seen),
        queued,
        int(vmstat["pgpgout"]),
        sent_kb(),
        *(int(tcp[name]) for name in ("OutSegs", "RetransSegs", "TCPTimeouts")),
    ]


def main(start: int, duration: int, program: str, watched: str) -> None:
    stalls = multiprocessing.Array("d", duration, lock=False)
    for core in sorted(os.sched_getaffinity(0))[: {"all": None, "one": 1, "none": 0}[watched]]:
        multiprocessing.Process(target=watch, args=(core, start, stalls), daemon=True).start()
    time.sleep(max(0, start - time.time()))
    print(
        "second user% kernel% disk% steal% own_user% own_kernel% queued%",
        "written_kb sent_kb segments resent timeouts stall_ms",
    )
    seen: dict[str, tuple[int, int]] = {}
    last = counters(program, seen)
    for second in range(duration):
        time.sleep(max(0, start + second + 1 - time.time()))
        now = counters(program, seen)
        user, kernel, idle, wait, steal, own_user, own_kernel, queued, *counts = (
            a - b for a, b in zip(now, last, strict=True)
        )
        last, total = now, max(user + kernel + idle + wait + steal, 1)
        shares = (round(100 * part / total, 1) for part in (user, kernel, wait, steal, own_user, own_kernel))
        print(second, *shares, queued // 10_000, *counts, round(stalls[second] * 1000), flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3], sys.argv[4])
