# Tools said false things, and took mistakes in silence

**Found by** a model tester. No verdict and no token was wrong.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `audit` said that a whole record "ends early" | The sentence was always printed | It is printed only for cut records, and says that `up` leaves such. `up` kills its stages when it stops, so their count was right | `TestOnlyACutRecordIsSaidToEndEarly` |
| `audit` counted a killed stage's steps as redone "after a hang-up" | A frozen gateway hears the hang-up when it wakes, and that was all that was asked | The holder must also have freed the results | `TestAStepIsAbandonedOnlyIfItsHolderLetTheResultGo` |
| `trace` said that a client came back "-2.679 s after" the end | A frozen gateway ends its stream when it wakes | It says "before" | `TestAResumeMayComeBeforeTheEarlierEnd` |
| `--faults` refused the times that `date` writes, as "not a JSON array" | Go's JSON takes one form of time | Those forms are read, and any other is named | `TestLoadFaults` |
| `"pid": null` was a fault that hit everything, and so excused any step | It looked like no `pid` | A `pid` or `name` that is given must name something | `TestLoadFaults` |
| `--peers` took one name at two addresses, and the members made no quorum | A map kept the last | It is refused | `TestMistakesAreNamed` |
| The simulator's hint to replay a seed passed | It left out the mode | It has the mode | `TestAHintNamesTheModeThatItsSeedDoesNotPick` |

The README and two package comments also lacked conditions that docs/guarantees.md has: a late resume, the size of a loss, and a restored etcd.

**Cost.** A file that says `"pid": 0` or `null` for a fault of everything must now leave the field out.
