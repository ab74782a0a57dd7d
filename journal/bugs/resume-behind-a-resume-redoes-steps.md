# A retry that was behind the proxy's own resume computed the answer again

**Found by** a model tester.

**How it showed.** A gateway was drained, and the proxy resumed at token 44. Its client had lost its connection earlier, and retried with its ticket. A healthy stage computed 1,642 positions for 1,301, and both tries ran side by side.

**Cause.** The last stage blanks the tokens that a resume comes with, so that any heir has the same log. A binding could therefore serve no stream that had seen fewer, and searches passed it over at every stage.

**Fix.** A takeover keeps the tokens that it blanks. A stream that has seen fewer gets them back, and cuts the other. They also go with results that are handed on or stored.

**Test.** `TestAResumeThatIsBehindAnotherRedoesNoStep`.

**Cost.** Four bytes at the last stage for each such token.

**What is left.** An heir has only the tokens from its own stream's start. So if the stage has moved or been lost since the proxy's resume, or that came over 5 s late and needed a rebuild, the retry still repeats its steps: `retry-behind-moved-resume-redoes-steps`.
