"""What `baton modeltest` cannot know about the example: that it samples and tokenizes rightly."""

import numpy as np
import pytest

from baton_engine import Sampling
from example import Transformer, sample


@pytest.mark.parametrize(
    ("sampling", "shares"),
    [
        ({"temperature": 0}, [0, 1, 0]),
        ({"temperature": 1}, [0.1, 0.6, 0.3]),
        ({"temperature": 0.5}, [1 / 46, 36 / 46, 9 / 46]),
        ({"temperature": 1, "top_k": 2}, [0, 2 / 3, 1 / 3]),
        ({"temperature": 1, "top_p": 0.8}, [0, 2 / 3, 1 / 3]),
        ({"temperature": 1, "top_p": 0.5}, [0, 1, 0]),
    ],
)
def test_sampling_has_the_right_shares(sampling: dict[str, float], shares: list[float]) -> None:
    chosen = Sampling(sampling["temperature"], sampling.get("top_p", 0), int(sampling.get("top_k", 0)))
    logits = np.log(np.array([0.1, 0.6, 0.3], np.float32))
    tokens = [sample(logits, chosen, position) for position in range(2000)]
    assert list(np.bincount(tokens, minlength=3) / len(tokens)) == pytest.approx(shares, abs=0.03)


def test_text_survives_the_tokenizer() -> None:
    model = Transformer(1)
    pieces = [model.token_bytes(token) for token in model.encode(" and a\nfern é")]
    assert pieces == [b" and", b" a", b"\n", b"f", b"e", b"r", b"n", b" ", b"\xc3", b"\xa9"]
