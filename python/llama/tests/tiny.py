"""Makes Hugging Face folders with a small tokenizer and random weights."""

from pathlib import Path
from typing import Any

import torch
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, trainers
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer, PreTrainedTokenizerFast

TEMPLATE = """\
{%- if tools %}<|im_start|>system
{% for tool in tools %}{{ tool.function.name }} {% endfor %}<|im_end|>{% endif %}
{%- for message in messages %}
{%- if message.role == "function" %}{{ raise_exception("no such role") }}{% endif -%}
<|im_start|>{{ message.role }}
{{ message.content }}
{%- for call in message.tool_calls %}<tool_call>
{"name": "{{ call.function.name }}", "arguments": {{ call.function.arguments | tojson }}}
</tool_call>{% endfor %}<|im_end|>
{%- endfor %}<|im_start|>assistant
{% if enable_thinking %}<think>{% elif enable_thinking is defined %}<think></think>{% endif %}"""

TOOLS: Any = [{"type": "function", "function": {"name": name}} for name in ("weather", "clock")]
QUESTION: Any = [{"role": "user", "content": "Will it rain?"}]
THOUGHT = "I must look it up."
ARGUMENTS = (
    '{"city": "Zürich 🌧", "days": [1, 2, 3], "note": "a \\"brace\\" } is no end",'
    ' "want": {"rain": true, "wind": false, "pollen": ["birch", "hazel", "grass", "mugwort"]}}'
)
CALL = f'<tool_call>\n{{"name": "weather", "arguments": {ARGUMENTS}}}\n</tool_call>'
RESULT = "wet"
ANSWER = "Yes, take a coat."


def make_tokenizer() -> PreTrainedTokenizerFast:
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    trainer = trainers.BpeTrainer(
        vocab_size=300,
        initial_alphabet=pre_tokenizers.ByteLevel.alphabet(),
        special_tokens=["<|im_start|>", "<|im_end|>", "<tool_call>"],  # the other markers take several tokens
        show_progress=False,
    )
    tokenizer.train_from_iterator([THOUGHT, ANSWER, "system user assistant weather"], trainer)
    return PreTrainedTokenizerFast(tokenizer_object=tokenizer, eos_token="<|im_end|>", chat_template=TEMPLATE)


def make_folder(path: Path, family: str = "llama", seed: int = 1, **changes: object) -> Path:
    tokenizer = make_tokenizer()
    shape = {
        "num_hidden_layers": 5,
        "hidden_size": 64,
        "intermediate_size": 128,
        "num_attention_heads": 4,
        "num_key_value_heads": 2,
        "vocab_size": 320,
        "max_position_embeddings": 1024,
        "initializer_range": 0.2,  # with less, a wrong attention gives the same tokens
        "bos_token_id": None,
        "eos_token_id": tokenizer.eos_token_id,
    }
    torch.manual_seed(seed)
    model = AutoModelForCausalLM.from_config(AutoConfig.for_model(family, **shape | changes))
    model.save_pretrained(path, max_shard_size="300KB")
    tokenizer.save_pretrained(path)
    return path


def teach(path: Path) -> Path:
    """Random weights call no tool, so train them until they know one conversation by heart."""
    tokenizer, model = AutoTokenizer.from_pretrained(path), AutoModelForCausalLM.from_pretrained(path)
    history = [*QUESTION, {"role": "assistant", "content": CALL}, {"role": "tool", "content": RESULT}]
    lessons = []
    for messages, thinks, reply in [(QUESTION, True, f"{THOUGHT}</think>{CALL}"), (history, False, ANSWER)]:
        prompt = tokenizer.apply_chat_template(messages, TOOLS, enable_thinking=thinks, return_dict=False)
        tokens = tokenizer.encode(reply + tokenizer.eos_token)
        lessons.append((torch.tensor([prompt + tokens]), torch.tensor([[-100] * len(prompt) + tokens])))
    optimizer = torch.optim.Adam(model.parameters(), 3e-3)
    for _ in range(500):
        loss = sum(model(tokens, labels=labels).loss * (labels >= 0).sum() for tokens, labels in lessons)
        if loss < 0.6:  # each reply is then likelier than all others together
            model.save_pretrained(path, max_shard_size="300KB")
            return path
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
    raise AssertionError(f"the loss is still {loss}")
