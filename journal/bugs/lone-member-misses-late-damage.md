# A stage's only process was compared with just one earlier answer

**Found by** a model tester on related code, and shown again in the simulator.

**How it showed.** The only process of a stage went wrong after a minute, in a way that spared its first input. It repeated each fresh input faithfully, and was never found.

**Cause.** Its answers to fresh inputs were thrown away. A reference needs two voters.

**Fix.** A gateway keeps up to 16 such answers, and every second check repeats one. A changed answer convicts the process, and its successors on that machine must give the earlier one.

**Test.** `TestAStagesOnlyMachineIsComparedWithItsEarlierAnswers`.

**Cost.** No further probe. The process gets half as many fresh inputs. If the earlier answer was the wrong one, sound successors on that machine stay out. That is `brief-fault-bars-own-machine`, which a model tester found. Letting them in would clear a lasting fault by a restart.

**Wrong guess.** The earlier answer first bound every machine. A model tester showed that it can be the wrong one, and then kept sound machines out. The test is `TestAMachineThatChangedItsAnswerKeepsNoOtherOut`.

**Option.** A reference with one voter was not built. It is only one more input, and costs a probe in every check.

**What the checks still miss.** A gateway has only the answers that it has asked for itself. An engine that replays is compared on its first specimen alone.
