# An early cordon at new addresses erased the others

**How it showed.** A model tester cordoned a host after the directory had started again elsewhere, and before the gateway was back. All earlier controls were gone.

**Cause.** A gateway recalled the controls of other addresses only for a directory that had none.

**Fix.** It also joins them with controls that began from nothing after their last change. Controls that began earlier are another cluster's. The join comes before the first save, so a crash cannot skip it.

**Test.** `TestACordonOutlivesTheDirectoryAndEveryGateway`.

**Cost.** A start reads every controls file in the folder.
