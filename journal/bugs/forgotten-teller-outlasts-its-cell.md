# A stage known by hearsay could be in a cell that was gone

**Found by** a model's review. It was never seen to crash a gateway.

**Cause.** Such a stage borrows its teller's entry in the layout. A forgotten entry is not dealt again, so after a merge its cell was out of range.

**Fix.** A forgotten entry goes to the first cell, which always exists. That costs nothing.

**Test.** `TestAForgottenProcessIsInACellThatExists`.
