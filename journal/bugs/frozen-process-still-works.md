# A process that a test had frozen went on working

**Symptom.** On two busy cores, `TestAStageOutlastsTheDrainOfItsPeerForAFrozenGateway` found that the draining stage had left. Its peer had the stream, so the gateway had moved it after its SIGSTOP.

**Cause.** Linux gives SIGSTOP to one thread, which stops the others once it has a core. On four overloaded cores, a small Go program whose main thread was idle still echoed a byte after 251 of 300 such signals.

**Fix.** `freeze.Process` waits until every thread has stopped. With it, that program answered in none of 300. The tests of clusters and of the directory use it.
