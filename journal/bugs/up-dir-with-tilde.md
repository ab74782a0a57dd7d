# `baton up --dir=~/x` failed, and left a folder named `~`

**Found by** a model tester (report "operator").

**How it showed.** The nodes could not find the token's file. A shell expands no tilde after `=`.

**Cause.** `--dir` was taken as it stood, while the paths under it that `up` gave its nodes were expanded.

**Fix.** `--dir` is a path like the others, for every command.

**Test.** `TestAFolderMayBeginWithATilde`.

**Cost.** `up` prints the folder's full path.
