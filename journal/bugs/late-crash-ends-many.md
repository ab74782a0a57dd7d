# A crash that comes after its call ended too many processes

Fixed in part. **Found by** a model tester, after [the first fix](late-crash-has-no-limit.md).

**How it showed.** An engine died 0.1 s after it had computed one position of a stream. That stream ended 62 and 72 processes, and completed. With 0.05 s it ended 186, and 9 of 10 other streams failed. A prompt whose crash came one call late ended up to 12 in one try, and up to 6 in a retry.

**Cause.** Each heir rebuilt the bad position and made two tokens, which clear the strikes. For the prompt, deaths outside its calls counted only once the holders were known to be gone, and only within one generation.

**Fix.** Once such deaths would use up a request's eight tries, they become strikes in doubt. So it waits for its verdict as any request does, and its retry goes on from them.

A stream that has lost two holders of a stage, with tokens between, gets a standby at once. An import does not compute the bad position, so the crashes end, and the stream completes.

**Tests.** `TestARetryOfARequestThatEndsEnginesOneCallLateHasOneTry` and `TestAStandbyStopsAStreamThatEndsEnginesAMomentLate`. In one run each of the tester's cases, the stream ended 3 processes with delays of 0.05, 0.1 and 0.3 s, and no request failed. The prompt ended 8, and one more for each retry.

**Cost.** Short streams that have met two losses have standbys. A retry that inherits eight strikes can get 422 at its first loss, as any can whose strikes were in doubt.

**What is left.** The copy can lose its race with the crash, above all among two or three replicas. After four such losses the state is no longer copied, since the exports may be the cause. `--standby never` gives no copy at all (`TestAStreamThatEndsEnginesAMomentLateHasEightTries`, expected to fail).

**What failed.** Two firm limits were built. Both ended a stream after eight heirs in a row had died within 0.5 s of their rebuild. The second first parted the streams, by a random wait of up to 3 s from the fourth on.

| In the simulator | Before | Standby alone | With the limit | With the wait too |
| --- | --: | --: | --: | --: |
| Most processes ended, in 360 runs with a late crash and 2, 3 or 7 replicas | 319 | 257 | 26 | 16 |
| Other streams that failed in those, of 3,600 | 309 | 63 | 82 | 4 |
| Streams that failed under a random kill every 0.3 s, of 480 on 2 or 3 replicas | 1 | 0 | not run | 9 |
| Those that waited over 5 s | 71 | 90 | not run | 353 |

Random kills look like a late crash too often, and streams that meet them come first, so both were dropped. Applying the second only to state that is no longer copied left runs of 234 processes. A standby that waited for the next round, as an heir's usually does, came too late for a delay of 0.1 s.

A third try counted every loss with no standby ready towards the eight, and not only the first after each token. The two counts multiply today, which is where the dozens come from.

| In the simulator | Today | Every loss counts |
| --- | --: | --: |
| Most processes ended, in 48 runs with a late crash and 2 to 7 replicas | 26 | 10 |
| Other streams that failed in those, of 576 | 155 | 18 |
| Streams that failed under 40 random kills, 0.3 to 1 s apart, of 1,296 | 183 | 566 |

It moves the failures to streams that have met only kills, so it was dropped too.
