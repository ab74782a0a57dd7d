# Streams share a prefix's memory

**The problem.** 400 clients with one system prompt of 8,000 tokens, at 8 KiB of state a position, got 79 streams. Each stream imported its own copy of the cached prefix, admission charged for all of it, and every standby was sent it again. The machines were 28% busy.

**The design.** An engine may fork a state (`model.Forking`). When a second prompt begins like one that a stage has, the stage forks the first into a *shared prefix*, which belongs to no generation and runs no step. Later streams, standbys and rebuilds start from forks of that. It has the claim for its positions, and ends with its last user. Prefixes form trees, so a system prompt and a document under it are each kept once. They are named by the keys of cached prefixes, so API keys and salts keep them apart in the same way.

A stage lists its eight most useful prefixes in its reports, and gateways charge neither memory nor time for them. Between two reports, a gateway takes a holder to share what it has just sent there twice.

## What each part gains

| Part | Without | With | Measured on |
| --- | --- | --- | --- |
| All of it, `shared-prefix` | 79 of 400 streams | 400, none refused. A kill cost 238 ms | Real processes, one run on a busy host, none of whose CPU was withheld |
| Where logs are large, a standby waits until its source has chosen where to begin | A crowd of 31 had the prefix computed or copied 34 times | 7 times; 4 at most with small logs | Simulator |

The real run used 9.9 GiB, with standbys in the engines. The same streams with no system prompt had used 5.2 GiB.

## Options

**Forking from any stream that has the positions,** with a count of users for each chunk, needs no extra state. But the source may fail in a call, or end, after the new stream has told its own source where it begins. A prefix that runs no step cannot be spoilt, and starting from it is just another import.

**Sharing only what the store has** would have left the protocol as it was. The prefix would go to the disk and back before it could be shared, and a slow disk would end all sharing for streams that had been admitted on it. Rejected on paper.

**Sharing only what is there already** fails where it matters most. A lost holder's hundred streams reach a fresh peer at the same moment, and so do their new standbys. So a binding *follows* one that is getting the same positions, and claims nothing meanwhile. It follows no leader that is less urgent, much longer or stalled, and waits 15 s at most, since its gateway sees no progress. A new prompt follows no younger one that has yet to begin, or two could wait for each other at different stages.

**Standbys in the store** keep their prefix in the engine. If running streams need that memory, and no running stream uses the prefix, those standbys are dropped and made again whole. Writing the prefix to the disk once for all of them was not built.

## The engines

The GGUF engine's cache was in pages already, which now have a count of users. The Llama engine's attention needs a layer's keys in one tensor. Shared positions are in pages of 128, and each call copies a layer's pages into a scratch tensor, once for all the streams that share them. The bits stay the same. With two layers of the 135M shape and 4,096 shared positions, one stream's step took 9.7 ms against 8.1, and sixteen streams' 55 ms against 65 (medians of 21, one thread).

## Wrong guesses

- A prefix first claimed its checksums and a binding's fixed 16 KiB too. A generation that fits alone would then not fit on one. It now claims only what its users are spared.
- A stream that had given up its state kept its prefix, for the blocks of its log. That held the engine's memory for 32 s after a gateway's loss. It now forgets those outputs.
- A rebuild that became current was moved forward to the prefix while it was reading from position 0. The simulator found wrong tokens in one seed of 1,500. Only a binding with no source may choose again.
- Seeds with ten times the requests that fit, none of which may be refused, ended streams for lack of progress. I blamed the sharing, but 17 of 400 failed without it and 19 with it. The `prefixes` mode gives such seeds three times the memory.

## What is left

- A lost stage's heirs may each need the prefix, and the room for a loss counts it only where it is now.
- A prefix that takes over 15 s to compute is computed by each request that comes meanwhile.
- A standby that waits in the store leaves a finished turn there without its shared start.
- Two of the mode's first 2,500 seeds failed, and none of 1,000 later ones. In 633 a stream with no healthy route ended after 32 s and not 30: its gateway seems to count a rebuild of found positions as progress, where the checker does not. That seed has since changed its meaning. In 2265 several requests share a prompt that ends their engine, and bystanders fail. They do without forks too.
