# Saving a preempted generation's state

## The problem

[Preemption](preemption.md) rebuilt every victim, and its long pauses were thought to need requests that skip admission. They do not. A gateway that has seen 100 short answers expects more of them. It then accepts two prompts of 7,000 tokens whose answers outgrow a stage together. Each stream waited for the other's rebuild and then its own, with no fault at all. A second loss and resumes lead to the same state.

## The design

If a rebuild would take over a second and the disk has room, the victim's state goes to the store. The next launch finds it as it would a cached prefix, and is rebuilt if it has gone. So a bad disk needs no new rule.

All figures are the longest wait in one run of the simulator. A rebuild takes about 10 s. In the last four rows the requests come as resumes.

| Shape | Paging | Rebuilds | Saved |
| --- | --: | --: | --: |
| One stage, one replica, answers turn long | 4.0 s | 29.9 s | 4.0 s |
| The same with two replicas | 4.0 s | 1.6 s | 4.0 s |
| With three, and a kill | 3.8 s | 23.0 s | 4.1 s |
| With two, and a kill just after a preemption | 4.0 s | 29.8 s | 23.0 s |
| Two of three replicas are lost | 5.3 s | 33.2 s | 5.5 s |
| Two stages, three replicas, a kill | 3.9 s | 23.4 s | 4.0 s |
| Two stages, one replica | 4.9 s | 25.8 s | 8.9 s |
| Three stages | 6.0 s | 27.4 s | 16.2 s |
| Four stages | 10.4 s | 27.4 s | 15.5 s |

In the last three rows, paging had not finished after five minutes. Saving takes 1.6 to 3.4.

## What went wrong

- An ordinary cached prefix gave back only the prompt, and the first row fell only to 16 s. A stored turn has no tokens among its outputs, so a stream cannot start beyond its first token. The chunks now have names that only their generation knows.
- A victim that lacked memory itself could not give its last token, and lost its state. It now borrows one step's memory from the store's buffers. That took the first row from 16 s to under 5.
- With two stages, that version never finished. Each stage preempted the other's stream, and one stage's state was lost again while the other's was rebuilt. Now the stream that waits borrows too, and a rebuild can also start from the saved chunks.
- A victim that was already saving its prompt for another request stored nothing under its own names, and waited 7.9 s. It now counts as one that would be rebuilt, and gets the time to move.
- Three more tries gained nothing, and were dropped: a lower threshold for long pipelines, more time for a victim's last token, and sparing a stream that has returned and not yet loaded.

## Still failing

`preempted-stream-waits`: stages choose their victims alone, a prefill cannot be saved halfway, and short rebuilds add up over many stages or a slow link. One decision for all of a stream's stages would end the first.

`loss-after-preemption-rebuilds`: a preemption ends the stream's standbys.
