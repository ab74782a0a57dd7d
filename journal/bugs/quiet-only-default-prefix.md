# A restarted directory was quiet only under the default prefix

**Found by** a model tester (report "directory").

**How it showed.** With `--directory-prefix`, names were granted at once after most members restarted, before clients could notice an old disk.

**Cause.** The member knew only the default prefix.

**Fix.** It finds every prefix by its `format` key.

**Test.** `TestARestartedDirectoryIsQuietUnderEveryPrefix`.

**Cost.** None.
