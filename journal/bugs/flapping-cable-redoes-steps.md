# A gateway's flapping cable took the work from healthy stages

**Found by** a model tester, with a checker of the engines' own records.

**How it showed.** Only the gateway's cable was cut, three times for 350 ms. In 6 of 12 such bursts healthy stages lost their work, and 73 steps ran twice.

**Cause.** Silence counted again as soon as anyone answered. But after a cut each TCP connection is tried at its own time, up to 3 s later, and one can miss every gap. Doubt did not cover that: with three machines it makes a timeout 1 s at most, and with two 0.5 s. A gateway that ran beside a replica never noticed a cut at all, since that replica went on answering.

**Fix.** For 3 s after an outage, no holder loses its work for silence. An outage is when a holder's time is up and nobody answers, or every other machine is silent too, has come back late, or has lost packets during that silence. The gateway's own machine is no witness. While anyone answers, one silence counts as only one outage, or two lost machines would excuse each other for ever.

**Tests.** `TestGatewaysFlappingCableCostsNoStageItsWork` and `TestLossOfAllOtherMachinesPassesForAnOutageOnlyOnce`. The simulator had missed it because its TCP went on sending new packets after a timeout, and their arrival showed the loss.

**Cost.** A freeze during or just after an outage is found up to 3 s after that ends, or when its lease does. So is the loss of all machines but the gateway's own at once, and a freeze while every other machine loses packets.

**What did not work.** Excusing only the holders that were silent during the outage: one that is heard in a gap can meet the next cut, which nobody may notice. Going by unanswered probes alone missed cuts of under 200 ms.

**What is left.** A gateway that shares its machine with stages has [its own entry](shared-cable-redoes-steps.md).
