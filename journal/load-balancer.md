# Timing out long requests in HAProxy

The right timeout depends on `"stream"` and `"resumable"`, which SDKs send after the prompt. HAProxy sees only the first 15 KiB of a body, so a frozen gateway held a longer request for 15 minutes.

| Option | Result |
| --- | --- |
| A buffer of 4 MiB, for any body | Right timeouts. But 1,000 streams took 6.8 GB and 76 s of CPU, against 43 MB and 15 s |
| Set the timeout from the reply's headers | Version 2.6 sets timeouts only on the request |
| Cut every request when health checks go unanswered | A frozen gateway would get new requests for those seconds, and an ended one would cut its slow readers |
| **That, only for bodies that are long or compressed** | Chosen. They are cut after 8 s, streamed or not, with 44 MB |

The first release's file fails the tests in `test/deploy`: 51 of 61 tokens came in bunches, a client that hung up cancelled nothing in 30 s, and long streams were still open after 59 s.

The upgrade across protocols in `docs/deploy.md` failed 0 of 192 requests, from 24 clients that never retry.
