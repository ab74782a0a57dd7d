# A hung disk kept a gateway from starting, for its cursor secret

**Found by** a model tester.

**How it showed.** With `--api-keys`, no `--key` and a frozen `--history` disk, a new gateway was not ready after 25 s.

**Cause.** It wrote the secret with no time limit.

**Fix.** After 10 s it goes on as with a full disk: it warns, and signs no cursors. The half second that other files get was rejected unbuilt, since a merely slow disk would then cost the signatures.

**Test.** `TestAHungDiskDoesNotHoldUpTheStartForACursorSecret`.

**Cost.** Until that gateway restarts, its resumes count as new requests.
