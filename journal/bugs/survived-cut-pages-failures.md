# A cut that every stream survived paged

**How it showed.** A model tester cut a gateway off for 3 s. All 12 streams completed at the other, and `BatonGenerationsFailing` fired.

**Cause.** A stream that the gateway ended so that it would resume elsewhere counted as failed.

**Fix.** It counts like a drain's hand-off: `cancelled` in the metric, and `handed off` in traces, logs and spans. The audit record keeps its ending, since the checker would excuse a hand-off.

**Test.** `TestAStreamThatIsSentElsewhereHasNotFailed`.

**Cost.** If such a stream is never resumed, only the proxy's `lost` and its trace show that.
