# An engine that turned slow before an export held its stream for 8 s

**Found by** a model developer, in the simulator.

**How it showed.** An heir turned 30 times slower just before its new standby was made. One export took 7 s, and counted as stuck. The stream was then rebuilt from nothing.

**Cause.** Transfers were sized by their bytes alone. With little state for each position, one call held a whole history.

**Fix.** A transfer is sized to take 10 ms, unless its fixed cost is more. Tokens go on between the pieces, and the stream moves once the copy is whole: it waits 0.4 s. An heir's imports now count in the rebuilds that it reports, since a peer used to race them only if one call was long.

**Test.** `TestAnHeirThatTurnsSlowBeforeItIsCopiedIsLeft`, and `TestAStandbyThatTurnsSlowAsItTakesOverIsLeft` for the imports.

**Cost.** More calls for the same copy, where one took over 10 ms.

**What failed.** Calls of one size make most of a cost look fixed, so sizing by the learned cost grew each piece sevenfold. Sizing by the cost of computing failed too: slow tokens make that look smaller. A long first piece is now followed by a short one, which shows what is fixed.
