"""Write a tokenizer and a flat timing profile for Dynamo's mock engine: dynamo_model.py FOLDER SECONDS."""

import json
import sys
from pathlib import Path

import numpy as np
from tokenizers import Tokenizer, decoders, models, pre_tokenizers

folder, delay_ms = Path(sys.argv[1]), 1000 * float(sys.argv[2])
folder.mkdir()

# As with baton's fake model, each byte of a prompt is a token, and each generated token is a space and a word.
words = [*sorted(pre_tokenizers.ByteLevel.alphabet()), "</s>"]
words += [f"\u0120{number:05}" for number in range(len(words), 32000)]
tokenizer = Tokenizer(models.BPE({word: number for number, word in enumerate(words)}, []))
tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
tokenizer.decoder = decoders.ByteLevel()
tokenizer.save(str(folder / "tokenizer.json"))

config = {
    "architectures": ["LlamaForCausalLM"],
    "model_type": "llama",
    "eos_token_id": words.index("</s>"),
    "max_position_embeddings": 8192,
    "vocab_size": len(words),
}
(folder / "config.json").write_text(json.dumps(config))
template = "{% for message in messages %}{{ message.content }}{% endfor %}"
(folder / "tokenizer_config.json").write_text(json.dumps({"eos_token": "</s>", "chat_template": template}))

axis = np.array([0.0, 1e9])
np.savez(
    folder / "pace.npz",
    prefill_isl=axis,
    prefill_ttft_ms=np.zeros(2),
    decode_active_kv_tokens=axis,
    decode_context_length=axis,
    decode_itl=np.full((2, 2), delay_ms),
)
