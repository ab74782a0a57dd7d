# The two models

## The fake model's speed

Its hashes are most of the cluster's CPU at the default settings. `sha256.Sum256` spends a third of its time on a 32-byte message outside the compression function, in padding and copying. The model now pads once, writes whole blocks to a reused hash, and reads the digest from the hash's saved state. It does every round that the formula asks for.

| One chained round, on one core of an AMD EPYC guest | Three runs |
| --- | --: |
| `sha256.Sum256` | 95 to 100 ns |
| Padded once (chosen) | 59 to 64 ns |

A position costs 40 µs at `--work 600`, and 0.9 µs at `--work 0` with fresh memory for its state (`go test -bench . ./model/fake`). The saved state's layout is not a documented one, so a test compares the result with `Sum256` at every length up to 300 bytes.

## The same bits from the tiny transformer

A rebuilt stage must reproduce its log exactly, perhaps on another kind of machine. Integer arithmetic would give that for free, but real engines use floats, and the point of this model is to meet their problems.

Two things differ between architectures: Go fuses a multiply and an add on arm64, and `math.Exp` has assembly versions. So every product goes through an explicit conversion, and the model has its own `exp`. A test pins the digest of a 200-position cache. It passes on amd64, on amd64 with `GOAMD64=v3`, and on arm64 under QEMU. With the conversion removed, arm64 gives another digest.

Sampling draws from the seed and the position alone. A running generator would be state that a rebuild, a standby copy and a resume must each restore.
