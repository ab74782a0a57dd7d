# The model owns the meaning of a request

**Problem.** Tools, formats, log-probabilities and penalties got 400, and an engine could not add them. They must survive what text survives, and cost a plain request nothing. Options were compared by argument, except where a figure is given.

## Fields

They are one JSON object in `Sampling`, so whatever already depended on the sampling now depends on them: cursors, takeovers and, unless state ignores it, stored chunks. Members are sorted only at the top, because a schema's order shapes the answer. They are also part of the name under which a request is blamed, so that a bad schema does not get its prompt refused.

A length in every `Bind` was the first try. Those 4 bytes took one seed of the simulated full cable from within its goal of 240 ms to 267 ms, so that test has little margin. Fields are now the message's payload, and a plain request sends the bytes that it always did.

| An unknown field | Verdict |
| --- | --- |
| Refuse it | Breaks load generators, and the released manual says that it is ignored |
| Refuse a list | Missed `temprature` and `max_new_tokens` |
| The list, names within two slips of a known one, and names with a word such as `penalty` | Chosen. A field with an innocent name can still be ignored |

A later trial of fields known from OpenAI, vLLM, SGLang, llama.cpp and OpenRouter found 59 such names, among them `ebnf`, `dry_multiplier` and `provider`. They are now listed too. `/v1/responses` has no old clients, so it refuses every unknown field.

## Bytes with a token

| Option | Verdict |
| --- | --- |
| A wider record in the last stage's log | Every position of every request pays, in copies and on the disk |
| A message of their own | A reader that subscribes twice can accept a token whose note it has dropped |
| Beside the log, and in the message of their token | Chosen |

Only the newest token needs its note at the owner, but a standby and a rebuild keep them all, because a resume may take either over from further back. The simulator gives notes to a third of its seeds. It catches a copy without them at seed 1,058, and a rebuild without them at seed 3,593. Notes count against a stage's memory as they come, but admission does not foresee them.

## Deltas

| Option | Verdict |
| --- | --- |
| The spec lists markers, and baton parses | No call for a token, but baton would have to learn each family's format |
| The last stage sends deltas as notes | A resume brings only token ids, so the gateway could not restore held text |
| A parser beside the tokenizer | Chosen. A resume, or a restart of the engine, gives a new one all the tokens in one call |

A parser may be in another process, so its stream is written by its own goroutine. It takes turns there with prompts of up to 64 KiB.

## What a plain request pays

CPU of the gateway and four stages for each token, with 200 streams and no work, in four runs of each in turn on a shared machine: 74 to 89 µs before and 77 to 92 µs after, and 84 µs in the mean for both.
