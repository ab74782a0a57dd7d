# With slow exports, standbys fell behind and a drain never ended

**Found by** a model developer, in the simulator.

**How it showed.** A draining stage had not left after six minutes. Its exports took 100 ms each, whatever their size.

**Cause.** To learn how much of that was fixed, the stage tried a smaller export. But it began with the smallest, so it stayed at two positions each, which was slower than its streams grew. And a drain waited until the heir had everything.

**Fix.** If no transfer can be smaller, a larger one is tried. After 15 s, a drain hands a stream over if its heir can compute what it lacks within the limit on exposure.

**Tests.** `TestAStandbyKeepsUpWithExportsThatHaveAFixedCost` and `TestADrainEndsThoughExportsAreSlowerThanTokens`. Two older tests had used this bug to get a slow copy, and now have a cost for each position.

**Cost.** Such a stream waits up to 2.5 s in the drain.
