# An orderly restart let the losers back in

**Found by** a model reviewer, who read the code.

**How it showed.** Three sound machines had outvoted two. All five stages got SIGTERM, and the two started first. They were admitted, and served wrong answers.

**Cause.** The findings lapsed if the last winner to leave had drained, to make way for other weights. But a restart is a drain too, and so was the death of a cordoned stage.

**Fix.** Once a stage has had a dispute, no exit of its processes ends its findings. The note of who drained last is deleted. A refused `--replace` is no dispute, so its advice to drain the old stage still works.

**Test.** `TestNoOrderlyRestartOverturnsARuling`. Two tests had demanded that the loser serve after such a drain. They now change the weights of a stage that has had no dispute, or restart the gateways too.

**Cost.** After any dispute, other answers under the same settings need a restart of the gateways while the stage is stopped. New settings, or a new build of a model that has none, need nothing.

**Options,** rejected by reasoning. Letting a machine that never lost end the findings admits a faulty library on a new host. Letting a former winner end them admits a machine that broke while it was down.
