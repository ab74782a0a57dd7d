# Turns over a slow disk gave one token each

**Found by** the simulator, as seeds 1059118, 2013442, 5054866 and 50052358, which outlasted its ten minutes.

**How it showed.** Stages had memory for one long stream, and a disk that takes over 0.2 s for a chunk. Two streams took turns, and each turn gave one token for a whole rebuild.

**Cause.** A stage that ran no step for a second took that for a deadlock, and threw away the state that it was just reading back. Where a read did finish, the turn at the first stage was over before the later ones had read theirs.

**Fix.** Reading counts as progress. A turn that began with a slow read lasts for as long again at each later stage, and then for up to a second.

**Test.** `TestTurnsOverASlowDiskGiveManyTokensEach`, and those seeds, which now end after 90 to 280 s.

**Cost.** With such a disk, a stream waits longer for its turn.

**What failed.** Resting the disk for a minute after a slow read mended two of the seeds. Keeping a rebuilt stream's memory for 4 s, until its first token, mended no more, and made other streams wait 18 s.

## The disk was tried again every 5 s

**Found by** the simulator, as seeds 50119018, 81006958 and 81019402.

**Cause.** A slow read rested the disk for 5 s, which is less than a round of such turns. So the next victim went to the disk again, even in the middle of its rebuild, waited for the read, gave it up and was rebuilt. A read that was slow and not given up changed nothing.

**Fix.** A turn that comes back more slowly than it would be rebuilt, or not at all, keeps turns off the disk. That lasts 5 s, and four times as long after each further attempt, up to 5 minutes. Until a turn has come back in time, a rebuild is not paged out.

| 120 runs of two or three streams, with memory for one | Median | Ninth tenth | Worst | Worst wait for a token |
| --- | --: | --: | --: | --: |
| No disk | 34 s | 102 s | 204 s | 9 s |
| 0.1 to 1 s for a chunk, before | 63 s | 471 s | over 1,200 s | 58 s |
| After | 47 s | 113 s | 270 s | 16 s |

**Tests.** `TestTurnsOverASlowDiskTakeAboutAsLongAsWithNone` and `TestTurnsGoBackToADiskThatHasRecovered`.

**Cost.** A disk that has recovered may go unused for turns for three times as long as it was slow, and at most 5 minutes. Standbys and finished turns still use it.

**What did less.** Counting only reads that were given up left the worst run at 436 s, even with the disk never tried again.

## With no disk, three streams can still crawl

Seed 95016658 outlasted its ten minutes, one of 33,000 runs with short memory. Its window of one position makes a rebuild take 4 s. Each of three streams holds one of three stages, and loses it before its token has passed the others, so a turn gives one token. All advance, and would end. Admission now [refuses](lone-diskless-holder-admits-too-much.md) such requests, and that seed passes. But resumes and failovers are never refused, and three of them crawl just the same. It is the known issue `diskless-turns-crawl`: `TestKnownTurnsWithNoDiskCrawl`.

Letting the first stage keep a rebuilt stream until its token came back ended that seed in 370 s. But in 300 runs with no disk it gained 4% at the ninth tenth, and raised the worst wait for a token from 9 to 17 s. It was left out.
