# What `status` and the live page know, and where they get it

## The problem

`status` read only leases. A stage started with `--tls` beside a gateway without it was "serving", while requests waited 29 s.
The page showed one gateway's waits and moves, forgot a process when its lease ended, and lost everything in a restart.

## A stage that gateways cannot use

Only gateways know. Three ways to get that to `status` were considered, and only the last was built.

| Option | Why not, or why |
| --- | --- |
| `status` dials each stage | It tests the operator's path and flags, not the gateways'. It says nothing of engines |
| `status` asks each gateway | It needs the data plane and `--tls`, and a frozen gateway takes the whole second that `status` has |
| Gateways publish in their directory records | `status` still makes one read. Chosen |

A record holds 4 KiB, and a wrong flag on a gateway makes all 1,000 stages unreachable at once. A list of names would not fit.
So opinions are grouped by state and reason, and a stage is one varint. 1,000 fit, and what does not fit is counted.
Each group has its highest epoch, so a successor does not inherit an opinion.

An opinion changes after five looks in a row, half a second apart. That keeps hiccups out, and most crashes too, since the lease ends first.
A write wakes every gateway's watch, so it must be rare. "Broken" is published at once: the stage may exit soon.

A stage is shown as unreachable only if every gateway says so, since otherwise it does serve. A new gateway has no vote until its fifth look.
Otherwise each gateway's start would turn the stage back to "serving" for a moment.

## The page's past

| Option | Why not, or why |
| --- | --- |
| Keep it in the directory | It would be missing in the outages that matter most, and the stored format would change |
| Ask every gateway at each refresh, and keep nothing | A dead gateway's incidents would die with it |
| Each gateway keeps a copy that merges | It outlives any gateway, and needs no master. Chosen |

Gateways record events and not incidents. Events are folded into incidents only when somebody looks, because the cause can arrive last:
the others see a gateway's lease end before it wakes and says that it was frozen.

At first every open event was charged the gateway's longest wait, so a rebalancing beside a crash showed the crash's 11.8 s.
Now a moved stream reports its own wait over its next two tokens, since the first may have passed the stage already. If a failover
moved it too, planned moves are not charged. Only a gateway's own trouble takes the wait of all its streams.

A lease that ends within a minute of a failover is the same incident, unless the stage served in between. A shorter window would
have to follow `--lease` and the directory's outages, so gateways note the return instead.

Nobody sees a lone gateway crash. Its count of streams could go in the chronicle's file, but that is 143 kB at 1,000 stages, and would be
written every second. So each gateway rewrites a file of one line, and removes it on leaving. Its successor records what is left.

"Missing" needs no configured size. A name that ended with no drain is missing. The price is a button, for the machine that will not come back.

## Measured

1,000 stage names in a real directory with no stage processes behind them, three idle gateways, one run of 20 s on a busy shared machine.

| | 24fc50b | Now |
| --- | --: | --: |
| A gateway's CPU, nobody looking | 1.5% of a core | 2.6% |
| The same, with one viewer | 3.9% | 5.4% |
| One state | 171 kB | 197 kB |
| `status --json` | | 0.10 s |
| The gateway's file | | 143 kB |

## Left

A lone gateway whose folder dies with it, as a deleted pod's does, still leaves no record.
The chart's two minutes are not saved. A pause under 0.5 s is not noticed as the gateway's own.
`status --directory` does not know what is missing, since that is not in the directory.
