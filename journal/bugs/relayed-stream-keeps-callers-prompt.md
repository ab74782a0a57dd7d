# A relayed stream answered another prompt

**How it showed.** A model tester's Go program refilled one slice after each `Generate`. When the other cell's gateways drained, 11 or 12 of 12 relayed streams completed with wrong tokens.

**Cause.** An owner copies the prompt, but a relay kept the caller's slice, and sent it again when it changed gateways.

**Fix.** What crosses the public API is copied there, and not by whichever layer keeps it. `Generate` copies the prompt and the tokens seen. A search of the API found more that was shared:

- A gateway kept the caller's cursor secrets, so wiping them changed its key.
- Nodes shared a spec's slices with the model, and with callers of `Spec`.
- `Gateway.View`, leases and the directory in memory gave out their own `Meta`.
- The proxy kept the caller's shares, and a directory member its peers.
- An append to the client's `Seen` or `Tokens` wrote where the stream keeps its next token.

`Stream.Take` and the client's `Seen` still return slices that their comments call read-only.

**Tests.** `TestARelayedStreamDoesNotKeepTheCallersPrompt`, `TestAGatewaySharesNoSliceWithItsCaller`, `TestRecordsAreCopies`, `TestAProxyDoesNotKeepTheCallersShares` and `TestAppendingToAStreamsTokensChangesNone`.

**Cost.** One more copy of each prompt. A copy in the relay alone would spare small fleets that, and leave the trap for the next layer.
