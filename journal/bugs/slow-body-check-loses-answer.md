# The deployment's check of a slow body failed by chance

**Found by** a run of `test/deploy/try.sh` with `OLD` set.

**How it showed.** `slow_body` got 000, and not 408.

**Cause.** HAProxy answers 408 and closes. curl is waiting for its input just then, and writes before it reads. If that write fails, it never reads the answer.

**Fix.** The check uses `openssl s_client`, which reads while it waits. The pace, the time limit and the wanted status are the same.

**Test.** Against HAProxy alone, 5 of 120 runs of curl ended in "Send failure: Broken pipe", and none of 120 of the new check failed.

**A wrong guess** was that `haproxy -W` changes the timeout. All five failures were among the 60 runs with it, but the whole script also passed with it, unchanged.
