# Unidentified weights, and warming up

## Weights

Stages with equal specs trust each other's state. With `Settings` empty, a drain handed stored turns to a stage with
other weights, which then gave the old model's answer.

| Option | Verdict |
| --- | --- |
| Refuse every model with no `Settings` | Chosen for external engines. For Go it would break programs whose weights are their code, such as `examples/ownmodel` |
| Never copy such a model's state | Not built. A model that is not bit-exact can be drained only by a copy, and routes would still mix weights |
| Put the executable's digest in the fingerprint | Not built. It misses weights in a file, and a gateway could not be another program |
| Refuse a stage whose peer is another build, or computes something else from a fixed input | Chosen for Go |

The last is evidence and not proof, for a Go model that reads weights from a file against the rules. It misses a change
that leaves a short prompt's result alone, an engine that does not repeat itself, and a peer that is not in the directory at the time.

The comparison of answers has since become a vote among all exact models' stages: see [checks](checks.md). Only builds are still
compared in this way.

## Warming up

A stage makes three calls and one copy before it claims a name, with no time limit. A failed warm-up only warns, since the
input is made up. Loading the earlier stages would give real activations, but takes their memory.

Warming up every engine was tried first. It crashed a program that embeds baton and takes each call for a request's, as the
released interface allowed. So through the Go API, a model with no `Settings` is warmed up only with `StageConfig.WarmUp`.

An engine that takes 20 s over its first call never served before, and now serves with no exit.
