# A resume cost a preempted stream its saved state

**Found by** a model tester of the core, on real processes. The simulator showed the other causes.

**How it showed.** Two long streams took turns in a stage's memory. After a resume, one was rebuilt from its start, and waited 7 to 34 s.

| Cause | Fix |
| --- | --- |
| A hang-up starts a save for the cache, and a preemption during that saved nothing | The stream's own save takes its place |
| A cut stream's state went to its rival at once, before the resume came | It is first saved, as a victim's is |
| A resume's heir did not pass the saved state's names on to the next resume | Any binding that gets such names does |
| The names went with a binding that was cut while it waited to return | A stage keeps them by the stream, for as long as the chunks |
| A stage with no state refilled its log from position 0 | The refill begins from the saved chunks |

**Test.** `TestAResumeCostsARivalForMemoryNoRebuild`. Of 48 runs like it, 23 had a wait of over 5 s. The first three fixes left 2. With all five, 3 of 600 do, and the worst is 6.8 s. Those lose no state: a step was between two stages at the cut, and the stages' heirs wait for memory one after another. That is now part of `preempted-stream-waits`. The case's longest wait is 1.2 s.

**Cost.** Work that needs a cut stream's memory waits up to 2 s for its save. A request that was sharing the interrupted save computes the rest itself.

**What did not work.** Telling those heirs how long their stream had waited changed 3 in 600 to 2.

## An idle stage refused a request

The streams now ended at another moment, and another case's next request got 429 from an idle stage. The gateway went by a report from before its own last stream there had ended. It now counts only kept results at a stage that its stream leaves idle (`TestAStageThatHasJustFallenIdleHasRoom`).
