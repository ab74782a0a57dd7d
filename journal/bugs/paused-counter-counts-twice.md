# The example counted calls twice after a pause

**How it showed.** A model tester paused the holder of `examples/counter` for 3 s, and later killed its successor. The count then skipped.

**Cause.** The woken holder appended ids that its successor had appended too, and `Restore` counted lines.

**Fix.** The file decides. A holder appends an id, reads the file to its end, and gives each id the rank of its first line. A replaced holder's write is then as good as any other.

**Test.** `TestAReplacedHoldersWritesChangeNoCount`.

**Cost.** One read for each call.

**Wrong guesses.** Dropping repeats in `Restore` is not enough. The woken holder may write an id first, and then the file's order differs from the counts that were given. Epochs in the file would work, but need a rule for a wiped directory, whose epochs start again.
