# Trusting cached state up to its maker's last check

## The problem

A machine that went wrong, and died or drained before a check caught it, left wrong prefixes on its standbys. [The first guard](bugs/wrong-prefix-outlived-machine.md) forgot every prefix of a machine that had left, after two to four minutes. So answers stayed wrong for that long, and every drain of a sound machine cost each prefix in use a prefill. In a simulated drain of a wrong machine, all eight later requests got wrong answers.

## The design

A stage's work falls into rounds, and the start of each check ends one. State carries a doubt for each round that it rests on, with the first position concerned. Doubts travel with copies and stored chunks.

When most machines in a check have given a stage's answer, the gateway tells that stage. It tells the peers to which it has sent state from the round, and they pass it on in the same way. So the messages follow the copies, and do not grow with the fleet.

A stage lends a chunk to another request only if no peer's doubt is left on it. Nothing has to notice that a maker has gone: its pass never comes. A conversation then computes again what it added since that machine's last check, which is about 2 s of work on a quick engine.

A draining stage asks for a check after its last step, and waits up to 2 s for the result. If it fails, it is convicted as usual. If it passes, the gateway tells all its peers, and they keep its prefixes for good.

## What stayed, and why

The first guard still applies to a machine that leaves with no parting check. A fault that strikes one request and no check looks exactly like a sound machine, and `TestAWrongPrefixEndsThoughItsMachineWasNeverCaught` has one. Without the guard, that prefix would be served for as long as requests share it. So after a crash, conversations keep their prefixes through the failover, and each that is still in use is computed once more, two to four minutes later.

Such a fault is still not caught on a machine that stays, or that passes its parting check.

## Rejected by reasoning

| Option | Why not |
| --- | --- |
| Trust what arrived before the sender's last check | An old prefix that had just been copied would be lost whole, and an heir could vouch for a dead machine's work |
| Gateways announce every pass to the whole stage | With 500 peers, that is over 100,000 messages a second |
| Check a stage as each turn ends | Checks would no longer have a fixed share of the engine |

## What went wrong

The first version also doubted engines that take no checks, whose doubts nothing could lift. Six simulator tests lost their prefixes or waited too long.
