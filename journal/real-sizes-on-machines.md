# Real sizes on separate machines

## The question

Every figure for a large model's bytes comes from one host. There the stages share a memory bus and a disk, and a cable is a shaped link with no cost of its own. So three things are unknown:

1. With 16 KiB activations and 8 KiB of state, does the loss of a machine or of a zone still cost under 1 s, on a network that carries a few Gbit/s and uses the machines' cores for it?
2. Do new copies take that network's rate, and do tokens and heartbeats still go first? A false verdict, or a longer wait while copies are made again, would say no.
3. Where does a stage machine's time go: the model, the network, the disk or waiting?

`bench/fleet/plans/real-sizes.sh` is the smallest fleet that has three zones with three replicas each: 90 cores for three minutes.
