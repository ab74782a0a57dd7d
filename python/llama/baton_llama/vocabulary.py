"""A folder's tokenizer, and the bytes of each token. Its own decode() cannot give part of a character."""

import json
import re
from pathlib import Path

from tokenizers.decoders import Decoder
from transformers import AutoTokenizer, PreTrainedTokenizerFast

from .reply import MARKERS

# A byte-level vocabulary spells a printable byte as itself, and the others from U+0100 on.
PRINTABLE = [*range(0x21, 0x7F), *range(0xA1, 0xAD), *range(0xAE, 0x100)]
UNPRINTABLE = [byte for byte in range(0x100) if byte not in PRINTABLE]
BYTES = {chr(byte): byte for byte in PRINTABLE} | {chr(0x100 + i): byte for i, byte in enumerate(UNPRINTABLE)}

SAMPLE = "the cat sat on a mat"


def load_tokenizer(path: Path) -> PreTrainedTokenizerFast:
    """The class that a folder names may put SentencePiece's rules over a byte-level vocabulary."""
    tokenizer = AutoTokenizer.from_pretrained(path, local_files_only=True)
    file = path / "tokenizer.json"
    if file.is_file() and is_byte_level(file.read_bytes()) != is_byte_level(
        tokenizer.backend_tokenizer.to_str()
    ):
        return PreTrainedTokenizerFast.from_pretrained(path, local_files_only=True)
    return tokenizer


def is_byte_level(description: str | bytes) -> bool:
    return '"ByteLevel"' in json.dumps(json.loads(description)["decoder"])


def check_spelling(tokenizer: PreTrainedTokenizerFast, texts: dict[int, bytes]) -> None:
    spelt = b"".join(texts[token] for token in tokenizer.encode(SAMPLE, add_special_tokens=False))
    if spelt.removeprefix(b" ") != SAMPLE.encode():
        raise ValueError(f"the tokenizer turns {SAMPLE!r} into {spelt.decode(errors='replace')!r}")


def strips_first_space(tokenizer: PreTrainedTokenizerFast) -> bool:
    """SentencePiece begins a text with a space, which its decoder takes off again."""
    decoder = tokenizer.backend_tokenizer.decoder
    return decoder is not None and decoder.decode(["\N{LOWER ONE EIGHTH BLOCK}a"]) == "a"


def token_texts(tokenizer: PreTrainedTokenizerFast) -> dict[int, bytes]:
    decoder = tokenizer.backend_tokenizer.decoder
    if decoder is None:
        raise ValueError("the tokenizer has no decoder")
    added = tokenizer.added_tokens_decoder
    texts = {token: spell(decoder, piece, token in added) for piece, token in tokenizer.get_vocab().items()}
    return texts | {
        token: b"" for token, piece in added.items() if piece.special and texts[token] not in MARKERS
    }


def spell(decoder: Decoder, piece: str, added: bool) -> bytes:
    text: str = decoder.decode(["a", piece])[1:]  # a decoder treats the first piece differently
    if text.count("\N{REPLACEMENT CHARACTER}") == piece.count("\N{REPLACEMENT CHARACTER}"):
        return text.encode()
    if re.fullmatch("<0x[0-9A-F]{2}>", piece):
        return bytes.fromhex(piece[3:5])
    return piece.encode() if added else bytes(BYTES[character] for character in piece)
