# Drains that timed out together ran steps again

**Found by** a model tester, whose engines kept their own record.

**How it showed.** Both stages of a machine drained with a `--drain-timeout` of 100 ms. In 8 runs of 10, the first stage's heir computed 1 to 4 positions again whose outputs no stage had used.

**Cause.** [A stage that halts](drain-timeout-redoes-steps.md) took an output for safe once it was sent. Its reader had halted too, and left with it.

**Fix.** A halting binding tells its readers where its log ends, and stays until one has taken all of it. A reader says so if it has used those outputs, or is not leaving, and then uses them before it hands back. A halting reader first asks its source where that will end, and goes on up to there, so neighbours stop in the order of their stages. It starts no call that would end after half of its 5 s. Its source then waits for its heir.

**Test.** `TestDrainsThatTimeOutTogetherWasteNoOutput`. The simulator's drains can now time out. The earlier test killed both stages after a fixed time, and forbade even the rebuild that an heir with no copy needs.

**Cost.** Three kinds of message, sent only after a timeout. A halting stage can start steps for 2.5 s more, and stays all 5 s if its reader is frozen and has no heir.

**What went wrong on the way.** The first form still lost an output in one real run of four. The source was handed over in the ordinary way, and its halting reader answered the seal with inputs that it never used. Holding that answer only once the reader had stopped left one simulated run in 400, in which it ran out of time just afterwards. It now answers once it has used them.

**What this left** was `timed-out-drains-repeat-steps`, until [a flush](../flushing-halts.md) replaced the whole fix. The stage still leaves after 5 s. If its reader needs over half of that for the inputs that it has, and the reader's heir cannot catch up in the rest, those outputs are lost as in a kill. A model tester saw that in 7 real runs of 11, with prompts of 1,500 tokens, 4 KiB activations and calls of 600 ms: 950 to 2,150 positions. `TestKnownTimedOutDrainsWasteAPromptsOutputs` shows it. The audit passes, since the heir records them as rebuilt. The stage would have to stay while that heir advances, which ends the limit on a drain's time.

Two rules were tried in the simulator, on 18 such runs that each wasted 1,200 to 2,900 positions. Starting calls for 4.5 s, and not 2.5, wasted about as many. So did never stopping early, which also lost calls in flight.

A review found that no test needed the ordered stop, the early stop, or a reader's promise. Each got one in `halt_test.go`. A later handover took their edge, and a second review found that 80 seeds restore it. No test fails if `Taken` is never sent.
