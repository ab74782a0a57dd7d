# A whole tool call was marked incomplete

**Found by** a model tester.

**How it showed.** `max_output_tokens` cut a response in the text after a finished call. The call had all its arguments, and the status `incomplete`.

**Cause.** A call stays open beside later text, and the ending gave every open item the response's status.

**Fix.** A call is completed if text has followed it and its arguments are whole JSON. The second condition is needed because one chunk can have both, and does not say which came first.

**Test.** `TestACutInTheTextAfterACallLeavesTheCallCompleted`.

**Cost.** None.
