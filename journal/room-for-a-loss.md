# Room for a loss

**The problem.** Admission kept a tenth of memory free, and only in an overload. Stages with no disk had a rule of their own, which modelled turns in memory. Nothing asked whether a peer could hold a stream: one on a large machine failed beside two small, idle ones. Once running state no longer goes to the disk, the 5 s after a loss rest on admission alone.

**The rule.** All that a stage accepts must fit what is left after its largest loss: a zone among three or more, or else a machine, or else a process. `placement/headroom.go` (about 300 lines) and `steer/forecast.go` (55) replace `survivors.go` (170). So there is one rule for every stage, but more code. Figures are from the simulator unless they say "real".

## What it gains and costs

A flood fills the fleet, and then the largest part is killed (`TestAFullFleetAbsorbsItsLargestLoss`). "Without" is its mutant, which has preemption.

| Short of | Loss | Streams, without | With | Worst extra wait, without | With |
| --- | --- | --: | --: | --: | --: |
| Memory | One of two machines | 52 | 29 | 1,314 ms | 56 ms |
| Memory | One of three machines | 77 | 54 | 1,069 ms | 62 ms |
| Memory | One of three zones | 153 | 103 | 1,068 ms | 59 ms |
| Engines' time | One of three zones | 289 | 192 | 152 ms | 113 ms |

The last row buys little for a third of the streams. Tokens go before prompts, so streams only slow down when time is short. `--no-zone-reserve` gives that third back.

`dense` asks for nearly all the memory of its first stage, and was refused some requests before: 126 and 164 in two seeds. It is now refused 225 and 397, and its steps a second fall by under 1%. None of the other replayed workloads that had no refusal gained one.

## Options

**Engines' time for a lost machine too** (52a1e9c). Two machines that were short of time for tokens completed about 80 requests in place of about 155, and refused work at half load. That is too much to pay for speed after a rare event, so time is kept only for a zone. The same version gave each holder its own part of the generations. It refused a few requests in fleets that were a quarter busy, probably because an engine that has measured nothing seems to have endless room. Only the stage's total counts now.

**Time for prompts** was rejected on paper. It would refuse a third of the prompts always, so as not to refuse them during an outage. The figure to scale on leaves that room instead.

**Keeping room for the next loss at once** was rejected on paper too. Three machines that are half full would refuse work as soon as one was lost, though the room was kept for just that. So a stage may use it for a minute. A second loss within that minute may find no room.

**How long an answer will be.** `max_tokens` is the only sure bound, but a chat's default is many times a usual answer. It still counts for stages with no disk; using it for all was not built. Elsewhere it weighs as much as one answer that has ended, and a running answer may go on for half as long again. Of 40 long answers where 12 fit, a new gateway accepts 12. After 100 short answers it accepts 27 if they come over 14 s (33 without the half), and all 40 if they come at once. Preemption has to deal with those.

My first version applied a gateway's own fear to every stream in the fleet. A gateway that had just started would then have refused work beside a half-empty fleet.

**Not counting standbys that could go to a disk** looked like one rule fewer. `dense` then had 976 and 2,723 refusals, so they still count. I did not trace why.

## Bursts

Three holders with room for 2, 5 or 30 requests each get bursts at every gateway at once. The survivors hold 4, 10 and 60.

| Version | One gateway | Two | Four |
| --- | --- | --- | --- |
| Without the gaps that whole generations leave | 5, 11, 61 | 6, 12, 60 | 8, 12, 60 |
| Without a share of the free room for each gateway | 4, 10, 60 | 8, 14, 66 | 8, 20, 120 |
| Both (kept) | 4, 10, 60 | 4, 10, 60 | 4, 12, 60 |

Holders also tell every gateway when an eighth of their memory has gone. That was not measured by itself. Each gateway can still give the last place away at the same moment. Only a round trip before each acceptance would end that.

No rule that answers at once can. A gateway that sees one free place must give it away, or a fleet with one place would serve nothing. It sees the same whether or not another gateway is doing so at that moment. Giving each gateway the last place in turn, or asking one holder for it, would work. Either makes requests wait whenever a stage has fewer free places than there are gateways, and adds a timer. Neither was built, so `burst-overbooks-survivors` stays. In a later trial, eight gateways put 5 to 8 streams on three holders whose survivors held 4. After a kill, none of 60 seeds failed a request, and two waited over 5 s, at worst 7.8 s.

## The figure to scale on

It multiplied the running generations by offered over accepted requests. That rose without bound when nothing was accepted, and fell to nothing when no holder could tell a cost. It now goes by arrivals times their usual length, at the last costs that were known. It stays within a tenth through an outage of the directory, of a zone or of all stages.

A very light key hid its demand for two reasons. The pool of connections held it to about 62, however empty the pool was. And requests that were refused there never reached the count. Both are mended. Such requests have no name yet, so their retries count each time.

A key had no share until one of its requests had been accepted, since that was how admission learned that there was a second key. The key file says so from the start, and each request now carries that fact.
