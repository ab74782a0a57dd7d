# `trace` could not find a request id such as `cmpl-` and 24 hex digits

**Found by** a model tester (report "operator").

**How it showed.** An `X-Request-Id` of that form, as a proxy that passes on its own completion ids would send, was unknown.

**Cause.** The prefix was taken off before the search, which then fell back to request ids without it.

**Fix.** The fallback tries each prefix, on disk and among running requests.

**Test.** `TestARequestIDMayLookLikeACompletionID`.

**Cost.** None.
