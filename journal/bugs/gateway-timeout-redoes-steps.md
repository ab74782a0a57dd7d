# A gateway's timed-out drain threw its results away

**Found by** a model tester.

**How it showed.** The only gateway was restarted behind the proxy, and its `--drain-timeout` passed. Each resumed stream ran its step in flight again. A kill repeated nothing.

**Cause.** A stage dropped all of an owner's bindings when its session ended, as at a goodbye, or when that owner began a new term.

**Fix.** Both now end a binding as a cut stream's: its state stays 5 s, and its results 37 s. A holder that was given up and then becomes its own heir goes on from them.

**Tests.** `TestALateResumeRedoesNoStep` and `TestAHolderThatIsItsOwnHeirRedoesNoStep`.

**Cost.** A stage that was given up keeps the old state for 5 s more, unless it needs the memory. Each takeover looks through its holder's bindings once.

**Options.** The gateway could end its streams before its goodbye. That would mend only this way for a session to end, so it was not built. Keeping only the results after a new term was built first. The checker then caught an heir at the same holder that repeated a step beside them. Seeds 2759 and 18228 then showed a resume that ignored half a prompt at such a holder, because that had no token to give.
