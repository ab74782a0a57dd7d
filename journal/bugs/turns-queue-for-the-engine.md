# With no disk, every stream waited for the rebuilds of all

**Found by** the simulator, when a change of timing took `TestWithNoDiskAKillAmongUnusuallyLongAnswersCostsUnderFiveSeconds` to 5.2 s.

**How it showed.** After a kill, the survivor had memory for most of 20 streams. Over 24 moments of the kill, the longest wait was 3.4 to 4.6 s, where admission allows for 2.5 s.

**Cause.** A stream that waited got another's memory at once, and then queued for the engine. Its victim did the same to the next, until all were in that queue.

**Fix.** No stream gives up its state for one that would only wait for other rebuilds. The longest wait is now 2.2 to 3.3 s.

**Test.** That one, which now also counts the streams that wait 3 s.

**Cost.** None seen.
