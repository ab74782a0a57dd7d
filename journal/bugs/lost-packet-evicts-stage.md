# A packet that was lost twice cost a healthy stage its work

**Found by** the simulator, in 2 of 60 seeds of `TestLossyNetworkCausesNoFailover`. A model tester saw a step run again on real processes, at 1% loss and round trips of 30 ms.

**How it showed.** A stage was taken for silent after about 210 ms, and its steps in flight ran again. With 2% loss on only one machine of six, that happened within 30 s in 5 of 8 seeds.

**Cause.** If TCP's quick repair is lost too, the next comes after 200 ms, which is longer than a permit. Lost packets did stretch timeouts, but only those of *other* machines, by the cube of their share. So a lone lossy machine had no grace, and the first seconds of loss everywhere had almost none. The kernel was also asked only when a report came, so never about the loss that held the report up.

**Fix.** The kernel is asked again before a timeout. A machine whose own packets have been lost gets 1.8 s, in which TCP tries three more times. That lasts for 15 s if it is the second loss in that time, and otherwise only for those 1.8 s.

**Test.** `TestLossyNetworkCausesNoFailover` now also has 30 onsets of loss, and single machines.

**Cost.** A stage that freezes or loses power on such a machine is found after 1.8 s, and not 0.2 s. An exit is still seen at once.

**A wrong guess.** The test seemed to depend on the size of a frame. A size only redraws which packets are lost.
