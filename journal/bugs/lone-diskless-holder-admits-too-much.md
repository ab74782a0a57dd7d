# A stage's last holder, with no disk, admitted more than it could hold

**Found by** a model tester.

**How it showed.** Two replicas with `--store memory` admitted two long requests. After one kill the survivor admitted two more, and all four took turns, with waits of 7 to 32 s. A cluster of one replica did so with no fault.

**Cause.** With no disk, requests count by `max_tokens`. That was a part of the check of a holder's survivors, which a holder with no peer skipped.

**Fix.** Such a holder keeps to what it could hold itself, or rebuild in turns in 2.5 s. An idle one still takes any size.

**Test.** `TestTheLastHolderWithNoDiskAdmitsOnlyWhatItCanHold`. `TestTurnsOverASlowDiskTakeAboutAsLongAsWithNone` needed the old admission for its run with no disk, so its second request is now a resume. That run's times moved by under 0.1%.

**Cost.** A lone replica with no disk accepts fewer requests whose `max_tokens` is far above their answers. A model tester sent short chats with the default `max_tokens` to one with little memory: it served 36 and refused 390, where it had served 147 and refused none.

**Wrong guess.** That this would end [`diskless-turns-crawl`](turns-crawl.md). Its seed passes, but resumes still crawl.
