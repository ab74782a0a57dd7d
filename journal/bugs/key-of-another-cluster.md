# One cluster's API key got work done at another

**Found by** a model tester (report "guards").

**How it showed.** Two clusters on one machine had the default history folder. A key of the first showed the second a start cursor, and its prompts completed there.

**Cause.** A cursor lets a revoked key finish its requests, and it proved only that someone with the same secret had issued it. The secret belongs to the folder, or to `--key`, and not to the cluster.

**Fix.** The cursor's pass, which is what lets an unlisted key in, now covers the directory's incarnation. A revoked key also gets 401 for every fault of its request, where it used to learn token counts and the model's name.

**Test.** `TestACursorIsNoKeyAtAnotherClusterWithTheSameSecret` and `TestARevokedKeyLearnsNothingFromItsErrors`.

**Cost.** A revoked key cannot resume a stream that began before the directory was wiped, or at a gateway of the last release.

**What did not work.** Mixing the directory's address into the secret was rejected: gateways may spell it differently. Putting the incarnation into the whole signature would have let a wipe, or an upgrade, cost every resume its place before new requests.
