# After a silent loss, the stage before stopped copying

**Found by** a model developer, with the simulator's runs of long histories.

**How it showed.** With large logs, a stage's machine lost power. The standby of the stage before got nothing for 14 s in one run, and for good in another.

**Cause.** Such a standby goes no further than that of any reader, and the dead reader never unsubscribed. Also, a reader with a reserve told the reserve's length in place of its standby's.

**Fix.** The owner tells the source of each binding that it ends. A reader speaks for its oldest copy.

**Tests.** `TestASilentLossDoesNotStopTheEarlierStagesStandby` and `TestASecondCopyDoesNotSpeakForTheStandby`.

**Cost.** One small message for each binding that ends before its generation does.
