# A prompt that ended whole machines was never barred while it was retried

**Found by** a model tester. It came from [the fix for lost machines](lost-machines-end-request.md).

**How it showed.** A prompt ended both stages of its machine, and its client retried 1.5 s after each 500. Eight tries ended 15 machines.

**Cause.** From the eighth strike on, lost machines no longer put a request's strikes in doubt. But the other stages on those machines had not run the prompt, so they counted as losses that nothing explained, and each retry added one. The first test waited 30 s before it retried, which is how long such losses count.

**Fix.** From the eighth strike on, the other processes of those machines do not count either. Nothing changes before that.

**Test.** `TestAPromptThatEndsWholeMachinesIsBarredWhileItIsRetried`, which ended 12 machines without the fix. The tester's case now ends 9, and further retries are refused.

**Cost.** An innocent request that loses nine machines in a row, each while it computes one position, is barred for 10 minutes, as was intended.
