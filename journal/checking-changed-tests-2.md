# Checking the tests that fixes changed, again

A model that wrote none of these changes read the hunks between 95bd87c2 and 3ad53827 that remove a line from a test, a mutant or a checker. Of a long hunk it read the first ten lines on each side. It ran no mutant. It wrote the changes to the audit itself, so those are not judged here.

## Weaker

| Test | Change | Verdict |
| --- | --- | --- |
| `TestABadTokenLeavesTheLastReplicaThoughNoneRestarts` | Its crash is now reported. The silent one became a known issue | **A regression,** openly listed: 12 of 12 other streams fail |
| `TestABadPromptLeavesTheLastReplicaToOthers` | Counts ended processes at 23 s, and not at the end | **An excuse by timing.** The prompt then ends the last replica, against the test's name, and nothing bounds the count |
| `TestAPeerThatHasGoneKeepsNoNewcomerOut` | Its old script gets a minute more | **A limit rose.** It buys right answers, but the stage is out for that minute, which should be listed |
| `TestAResumeThatEndsARebuildRedoesNoStep` | Three runs of a position, not two | Laxer on rebuilds, and stricter on steps. Fair |
| `TestAStageThatServesIsReadyThoughFirstAskedInAnOutage` | Waits for readiness, and its gateway is a juror | Laxer than the first answer that it once took, but the directory now stays away. Fair |
| The simulator's limit for freeing results | 38 s, not 10 or 32 | Follows the promise to keep them. State still has 10 s |
| `TestADrainingStageDoesNotWaitLongForADeadGateway` | Holds only for streams that cannot resume | Fair: the old limit forced a repeat |
| `TestOnlyAResumeThatMissesItsStateWaitsForAnOverdueHolder` | 1.3 s, not 0.3 | Fair: it now forbids repeats in each case |
| Those of key files | Bare keys of 10 to 12 characters are skipped. A bad line no longer keeps a removed key | Follows the new rule, and needs its upgrade step |
| `TestAPeerThatOnlyOpensStreamsTakesBoundedMemory` | The session is held, and not ended | The same bound. Fair |

## As strict, or stricter

- The tests of ten known issues became plain checks: `two-kills-strand-request`, `silent-peers-admit-newcomer`, `mute-gateway-redoes-step`, `brief-cuts-redo-steps`, `resume-after-cut-redoes-step`, `halt-and-resume-redo-step`, `cell-of-guests-redoes-step`, `cut-front-redoes-steps`, `stream-runs-beside-resume` and `short-key-passes-for-heading`. The last now demands a stated form. The two before it moved to other files, where only their names were checked.
- Three tests had demanded a bug, and now forbid it: of a fleet that loses its juries, of an heir on an island, and of a failing history disk.
- `TestWinner`, `TestRenewedPermitRevivesNoBinding`, and those of strangers, late juries and the usage sample. The excuse `stranded` is gone.
- The other tests follow new signatures, `--new-cluster` or the encrypted store.

## Mutants

Most follow moved code. "A blamed reader leaves" went with its rule, and its test stays. Two for overdue holders became one. Two for notes are now caught by a script, so random runs are no longer shown to catch them.

## The HTTP tests without their fixes

The tests that came with the first fixes of `openai`, `proxy`, `client`, `internal/http` and `model/external` were run against the code before their commit. Where that did not compile, a line of the fix was taken out. Each failed or hung, and none passed. These were not checked either way:

- `TestAStreamIsStrandedOnlyWhileNoPeerServes`
- `TestARunningResponseKeepsOneCopyOfWhatItEchoes`
- `TestABalancerIsNotJudgedByItsCordonedGateway`
- `TestACountGoesWhereItsCompletionWill`
- `TestAPeerThatOnlyOpensStreamsTakesBoundedMemoryAndShutsNobodyOut`
- `TestGeneratedKeysNeedNoSetting`
- The proxy's `TestAPlainStreamThatWaitsSendsComments`
