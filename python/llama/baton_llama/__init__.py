"""A Llama-shaped model from a Hugging Face folder, as an engine for baton. See docs/llama.md.

The weights are model.safetensors, or the shards that model.safetensors.index.json names. The engine refuses
a folder that has both, one whose weights change while they load, and one whose tokenizer cannot encode and
decode a plain sentence unchanged.

A cache of the Hub that transformers has filled serves too, after up to 20 s if the Hub is silent. With no
Hub, a cache whose download looks unfinished is refused. Then start once with the Hub, or give the snapshot's
folder as the model.

In a message's text, only <think>, <tool_call> and their ends keep their meaning as markers. A marker that is
no token, such as Llama 2's [INST], cannot be told from text. Tool results go into the prompt in the order
of their calls, by tool_call_id. A chat gets a 400 if:

- its text becomes a marker only when the template edits it;
- a missing, late or repeated tool result would pass for another call's;
- the template drops its system message or its last tool result;
- it has JSON nested over 64 deep;
- the template makes it over eight times as long, plus 256 KiB.

A generation whose logits are not finite, as may happen in float16, fails.
"""
