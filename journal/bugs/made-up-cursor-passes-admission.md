# A made-up cursor passed admission

**Found by** a model tester (`guards`).

**How it showed.** Sixty resumes of long prompts with wrong signatures were all accepted, and about forty ended as `stalled`.

**Cause.** Admission believed any cursor that the prompt was stored, and priced the request at one position.

**Fix.** A cursor with no valid signature still draws the request to its holders, but it is admitted and charged at its whole length.

**Test.** `TestACursorWithNoSignatureSavesNothingAtAdmission`.

**Cost.** Under load, an expired cursor whose state is still there can get 429.
