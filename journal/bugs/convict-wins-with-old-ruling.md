# A convicted machine's old ruling shut out a sound newcomer

**Found by** the simulator, when a change made two checks coincide.

**How it showed.** The older of two machines went wrong, and won two ties at once. A third machine overturned one ruling, with the loser's help. It then lost to the other, so all three were out.

**Cause.** The convicts had used up their ration of checks, and declined the second exam. So the newcomer stood alone against a vote that had already won.

**Fix.** Only a stage that gets work has a ration.

**Test.** `TestAThirdMachineOverturnsEveryRulingOfAWrongOne`.

**What is left.** A sound machine that has lost a tie stays out when the winner dies, until a second sound one starts. That is `tie-loser-stays-out`. Letting it in would let a wrong one in by a kill of its only peer, which [looks the same](lost-peer-admits-newcomer.md). A draw lasts as long: `TestADrawLastsOnlyUntilASecondSoundMachineVotes`.
