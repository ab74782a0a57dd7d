# A long stream fails after its gateway was away for 9 s

**Found by** a model tester, who tried the fix that keeps a silent gateway's results.

**How it showed.** A stream had 9,000 tokens on four stages. Its gateway was paused for 9 s, or was killed and the client resumed 9 s later. The stages then rebuilt one after another, which can pass the 30 s limit.

**Cause.** Each stage had kept only its results, and handed back only when its next input came. That came when the stage before had been rebuilt.

**Fix.** A stage with only results also hands back when its source is being replaced. The heirs of such stages start from the last, so each passes its outputs on as it rebuilds them. Remnants and states freed for memory go the same way.

**Test.** `TestStagesThatKeptOnlyResultsRebuildTogether`.

**Cost.** If the token in flight stopped halfway, the stages before it are rebuilt twice: once for the later stages' inputs, and once for the next token.

**What did not work.** Handing back sooner was not enough. An heir releases nothing until it has matched what its reader had consumed, so the reader must be a new heir too. Asking for a new launch would help only once a token has come.
