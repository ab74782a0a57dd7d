# A host that was cut off was called empty

**Found by** a model tester.

**How it showed.** A host with a gateway had been cut off for 12 s. `drain --host` said that nothing runs there, and offered `--force`. With that it exited 0, and the processes ran on.

**Cause.** The check for a misspelt place did not count a lapsed gateway whose machine cannot be reached.

**Fix.** It does. The command then waits for the host, and says that it may only be paused or cut off.

**Test.** `TestAHostThatHasVanishedIsNotCalledEmpty`, which failed without the fix.

**Cost.** That answer took 19 s, and the host stays cordoned.
