"""How a folder's tokenizer is loaded, and how its tokens are spelt."""

import json
import string
from pathlib import Path

import pytest
from tiny import make_folder
from tokenizers import AddedToken, Tokenizer, decoders, models, pre_tokenizers
from transformers import PreTrainedTokenizerFast

from baton_llama.model import Llama, Options


def with_pieces(path: Path, decoder: decoders.Decoder) -> Llama:
    pieces = ["▁", "▁▁", "▁yes", *string.ascii_lowercase]
    tokenizer = Tokenizer(models.BPE({piece: i for i, piece in enumerate(pieces)}, []))
    tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme="first")
    tokenizer.decoder = decoder
    tokenizer.add_tokens([AddedToken("▁▁", normalized=False)])
    PreTrainedTokenizerFast(tokenizer_object=tokenizer, chat_template="x").save_pretrained(make_folder(path))
    return Llama(path, 1, Options())


LLAMA2 = decoders.Sequence([decoders.Replace("▁", " "), decoders.Fuse(), decoders.Strip(" ", 1)])


def test_a_byte_level_file_counts_for_more_than_the_class_that_is_named(tmp_path: Path) -> None:
    config = make_folder(tmp_path) / "tokenizer_config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | {"tokenizer_class": "LlamaTokenizerFast"}))
    model, text = Llama(tmp_path, 1, Options()), "a b c\n\n日本"
    assert b"".join(map(model.token_bytes, model.encode(text))) == text.encode()


def test_a_tokenizer_that_loses_text_is_refused(tmp_path: Path) -> None:
    with pytest.raises(ValueError, match="the tokenizer turns"):
        with_pieces(tmp_path, decoders.Fuse())


@pytest.mark.parametrize("decoder", [LLAMA2, decoders.Metaspace(prepend_scheme="first")])
def test_a_reply_is_spelt_as_the_tokenizer_decodes_it(tmp_path: Path, decoder: decoders.Decoder) -> None:
    model, tokens = with_pieces(tmp_path, decoder), [2, 1, 2]
    assert b"".join(map(model.token_bytes, tokens)) == b" yes   yes"
    parser = model.new_parser({})
    assert parser
    reply = b"".join(delta.text for token in tokens for delta in parser.parse(token))
    assert reply.decode() == model.tokenizer.decode(tokens) == "yes   yes"
