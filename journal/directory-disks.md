# A member does not trust its disk

## Problem

Raft assumes that a member remembers its log and its vote. In the experiments before this project, a member restarted from an old copy of its folder voted, a committed write was lost, and its revision was issued again. Epochs are revisions, so that is one epoch granted twice. Nothing inside an old copy shows that it is old.

## Options

| Option | Why not, or why |
| --- | --- |
| Trust the disk | The failure above |
| Always rejoin as a learner | Needs a quorum of the others, so two of three members that restart together would wait for ever |
| Without a quorum, wait for all members and let the longest log win | Safe, but one dead machine and one restart would stop the directory, which Raft would survive |
| Call a disk old if it is far behind its peers | Cannot tell a member that forgot from one that was only down longer |
| **Rejoin when the others have a quorum; otherwise resume unless a witness objects** | Chosen |

Rejoining needs no judgement of the disk at all, and is cheap because the data is small: a killed member served again after 0.4 s with 1,000 holders, and after 1.2 and 1.7 s with 10,000. The member discards its data only after the leader has shown a quorum without it.

When the quorum depends on the disk, the evidence must come from outside it. Each member stores the highest log index that each other has shown it. A member whose log is shorter than that has forgotten something. `TestAnOldDiskDoesNotVote` stages the dangerous case, and fails if the check is removed.

What remains cannot be closed: to a member that saw nothing, "the others committed without me and one of them forgot" looks the same as "nothing was committed". Clients are the last line. One that sees revisions go backwards ends the incarnation.

## Founding

etcd's static bootstrap derives member ids from the configuration, so an empty disk comes back under its old id with a vote. Here one member founds a cluster of one with a random id, and the others use the ordinary join. It takes clients only once its quorum is a majority of all configured members, so two clusters never serve at once. Three members start in about 0.5 s.

If most members have lost their data, the survivor's copy may lack committed claims. It is discarded too, and the directory starts a new incarnation. That costs one lease and needs no operator. The price of always rejoining shows here: a lost disk while another member is in the middle of a join counts as two.

## Evidence

`TestRandomFaults` kills, freezes and wipes members about once a second, while three rivals compete for a name. Six seeds of 100 s made 1,288 grants in 20 incarnations, with no epoch repeated, no overlap of leases, and all members serving at the end.

## Surprises

- Closing a log that was opened for reading always returns an error. The first version took that for damage, so every restart became a wipe. Restart tests caught it.
- etcd's `embed` package owns the ports and takes TLS only from files. Using the server directly lets the peer port answer before etcd runs, and the client port carry the relay. Only Raft's outgoing connections still need files.
