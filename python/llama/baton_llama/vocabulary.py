"""The bytes of each token. A tokenizer's own decode() cannot give part of a character."""

import json
import re

from transformers import PreTrainedTokenizerFast

from .reply import MARKERS

# A byte-level vocabulary spells a printable byte as itself, and the others from U+0100 on.
PRINTABLE = [*range(0x21, 0x7F), *range(0xA1, 0xAD), *range(0xAE, 0x100)]
UNPRINTABLE = [byte for byte in range(0x100) if byte not in PRINTABLE]
BYTES = {chr(byte): byte for byte in PRINTABLE} | {chr(0x100 + i): byte for i, byte in enumerate(UNPRINTABLE)}


def token_texts(tokenizer: PreTrainedTokenizerFast) -> dict[int, bytes]:
    decoder = json.dumps(json.loads(tokenizer.backend_tokenizer.to_str())["decoder"])
    spell = byte_level if '"ByteLevel"' in decoder else sentencepiece
    added = tokenizer.added_tokens_decoder
    texts = {token: spell(piece) for piece, token in tokenizer.get_vocab().items() if token not in added}
    for token, piece in added.items():
        text = piece.content.encode()
        texts[token] = b"" if piece.special and text not in MARKERS else text
    return texts


def byte_level(piece: str) -> bytes:
    return bytes(BYTES[character] for character in piece)


def sentencepiece(piece: str) -> bytes:
    if re.fullmatch("<0x[0-9A-F]{2}>", piece):
        return bytes.fromhex(piece[3:5])
    return piece.replace("\N{LOWER ONE EIGHTH BLOCK}", " ").encode()
