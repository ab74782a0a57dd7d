# The spares of a lost stage overflowed the survivors' links

**Found by** a model tester (`state`).

**How it showed.** After one kill among thousands of chats with 250 KiB of fields, the gateway's links to the survivors ended again and again, and every stream failed.

**Cause.** Each binding carries its fields, and all were queued at once, beyond the link's limit of 128 MiB.

**Fix.** A spare or a relaunch waits in a line while its link is congested. Those that a stream waits for go first.

**Test.** `TestTheSparesOfALostStageDoNotOverflowALink`. `TestTheFieldsOfStandbysCountAsMemory` counts the standbys that are declined.

**Cost.** Such bindings go at 1 MiB for each round trip.

**What failed.** The simulated link did not end with 146 MB queued, so the test judges how much is queued at once.

With the line alone no stream failed, but thousands waited 12 to 17 s. Standbys with large fields are now offered only to a holder that reports room for them. One run then had 50 of 4,455 streams wait over 5 s, at most 5.3, on a busy machine.
