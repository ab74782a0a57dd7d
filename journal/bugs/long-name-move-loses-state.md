# A service with a long name lost its state in a move

**How it showed.** A model tester moved a service whose name had 235 bytes. The spare started from nothing.

**Cause.** The old holder offered its state under the service's name plus a suffix and an epoch. That passed the directory's 256 bytes, which it learned only after it had released the name.

**Fix.** The offer's name is random and short, since the notice carries it anyway. A notice whose name would not fit uses a digest. Other notices keep their names, so that an older holder's is found.

**Test.** `TestTheLongestNamesMove`.

**Cost.** None. Refusing long names in `Serve` would have broken services that never move.
