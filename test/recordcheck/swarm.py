#!/usr/bin/env python3
"""swarm.py SEED prints the flags of a random fleet, load and set of faults, for MORE."""

import random
import shlex
import sys

FAULTS = """kill-stage kill-machine cutkill-stage cutkill-machine pause-stage pause-machine
drain-stage drain-machine drain-column move-stage move-machine move-column kill-column
kill-gw kill-gw drain-gw drain-gw pause-gw cutkill-gw kill-box drain-box kill-gateways
reset-gw reset-machine cordon-machine drain+kill-stage move+killnew-stage move+drainnew-stage
slowcall-stage slowcopy-stage slowengine-stage failcall-stage failcopy-stage crash-stage
hang-stage hangcopy-stage rot-column truncate-column baddisk-machine hungdisk-machine""".split()

r = random.Random(int(sys.argv[1]))


def pick(*options):
    return r.choice(options)


node = ["--rec-longest-call 3s", pick("", "", "--rec-inexact")]
node.append(pick("", "", "--step-delay 2ms", "--call-cost 20ms", "--call-cost 100ms"))
stage = [pick("--memory 256MiB", "--memory 16MiB"), pick("", "", "--store memory", "--keep-turns 0")]
flags = {
    "stages": pick(1, 2, 2, 3, 4),
    "replicas": pick(2, 3, 3, 4),
    "gateways": pick(2, 3),
    "clients": pick(2, 3, 6, 12),
    "state": pick(256, 2048),
    "activation": pick(64, 4096),
    "prompt": pick(100, 1500),
    "output": 30 if "100ms" in node[-1] else pick(20, 100, 300),
    "mix": pick("turns,fields", "same,popular", "plain,chat,tools,turns,popular,responses"),
    "via": pick("resume", "resume,proxy,direct"),
    "hops": pick(0.2, 0.9),
    "late": pick("0s", "0s", "2s"),
    "hangups": pick(0, 0.3),
    "faults": ",".join(r.sample(FAULTS, pick(2, 3, 5))),
    "overlap": pick(2, 3),
    "gap": "200ms",
    "settle": "1s",
    "longest": "3s",
    "time": "35s",
    "node-flags": " ".join(node),
    "stage-flags": " ".join(stage),
    "gateway-flags": pick("", "--standby always"),
}
flags |= pick(
    {},
    {},
    {"cells": "2,2", "gateways": 6, "replicas": 6, "stages": 2},
    {"nodir": "10s,4s", "gateways": 3, "spare-gateways": 2},
)
print(shlex.join([f"-{name}={value}" for name, value in flags.items()] + pick([], ["-tiers"])))
