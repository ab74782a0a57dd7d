# A trained model, by its name

The engine had run only random weights from folders. It now takes a name on the Hugging Face Hub, and CI runs SmolLM2-135M-Instruct.

## Fetching

| Option | Outcome |
| --- | --- |
| One `snapshot_download` of `main` at each start | Not built. A stage that restarted after the publisher's next commit would no longer match its peers. The weights would also have to arrive within an engine's 2 minutes to start, at gateways too |
| Keep to the cached commit, let it name the weights, and download them when a stage loads | Kept. Eight stages and a gateway were ready 21 s after a start with an empty cache |

Two machines that first fetch at different times can still get different commits. They are then two versions, which never mix, and `--revision` prevents it. A wrong name or a missing network is refused in 4 s.

## What the real model showed

- Its tokenizer and template needed no change. Prompt lengths and decoded replies matched transformers' for Chinese, emoji, control characters and an empty message. A name with a slash works in baton as it is.
- With 49,152 tokens, the sort for `top_p` took 3.5 ms a token. NumPy's takes 0.2 ms.
- The Hub's progress bars were printed at every start, and are now off.
- A prompt of 6,633 tokens took 62 s through four stages on four busy cores. Of twelve prompts of up to 1,400 tokens sent at once there, five got 429. Neither was looked into.

## The test

A move takes as long as Python takes to start, so a reply of fixed length might end before it. The test's streams therefore run until 16 tokens after the fault. One pass of transformers then checks that each token was the likeliest. The same chats, asked again alone, must give the same log-probabilities to the bit.
