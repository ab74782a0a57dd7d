# A leftover guest hid every new stage

**Found by** a model tester.

**How it showed.** A stage restarted in an outage, and a spare then won its name. After a later wipe, the gateway used no stage that started, and refused all requests.

**Cause.** The guest kept the name that it had made up, and with it the old incarnation. A gateway holds back all arrivals while it uses such a holder.

**Fix.** A guest that reaches the directory and finds its name held claims a guest's name there.

**Test.** `TestAGuestWhoseNameIsTakenJoinsTheDirectory`.

**Cost.** None.

**What lost, by argument.** A drain would exit 0, and nothing would restart the stage.
