# A stage is ready when a gateway can use it

**The problem.** `/readyz` passed for any stage with a lease. A script that rolled three stages as a Deployment does, with one model setting changed, replaced all of them, and every request was then refused.

**The design.** The stage asks the gateways of its version, by its name and epoch. A gateway answers from the look at its stages that it takes twice a second, in which only the states "serving" and "slow" count as usable. So a new reason to keep a stage out needs no change here. One approval is enough, and it lasts 5 s. That comes to at most 400 short connections a second for 2,000 probed stages, which has not been measured. A stage that nobody probes asks nothing.

Three rules came from going through the orders in which a cluster starts and changes:

- A stage that has never seen a gateway is ready, so stages may start first.
- Silence changes no verdict. Otherwise the restart of a lone gateway would let a halted rollout go on.
- While stages of another version are listed, a gateway approves only if it has a whole pipeline. Otherwise the rollout of stage 0 could end the old version while the new stage 1 is still loading. Asking for a whole pipeline always would block a start that waits for each stage in turn.

**Options that were not built.**

| Option | Why not |
| --- | --- |
| Read the opinions in the gateways' records | They list only what is wrong, after 2.5 s, so a new stage looks good at first. With a watch for each stage, a zone's loss would send every change of opinion to every stage |
| Have gateways record each stage that they approve | Each join would cost a write by each gateway, which all the others then apply |
| A message on the link | It is the cheapest, but it adds state to both ends of the protocol for the sake of a probe |

**What it does not cover.** Nothing halts a rollout while the cluster has no gateway. A model with a new name looks like a second model, so the third rule does not apply to it.
