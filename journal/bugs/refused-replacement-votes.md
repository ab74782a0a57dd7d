# A refused replacement had a vote

A stage with other weights had been kept out. A second one came with `--replace`, and was refused. But it was listed for a moment under its temporary name, and the two outvoted the only sound stage. That one was convicted, and the other weights served.

The test of this had moved the two to another machine, where they shared one vote. It now also runs them on the sound stage's machine. A replacement that contradicts the holder of its name has no vote.
