"""Which of a folder's files and tensors are served."""

import shutil
from pathlib import Path

import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file
from test_stages import PROMPTS, Pipeline
from tiny import make_folder

from baton_engine import Sampling
from baton_llama.model import Llama, Options


def expect_tokens_of_transformers(folder: Path) -> None:
    pipeline = Pipeline(folder, Options(), Sampling())
    for _ in range(8):
        pipeline.advance()
    reference = transformers.AutoModelForCausalLM.from_pretrained(folder)
    reference.generation_config.eos_token_id = None
    assert pipeline.tokens[2] == reference.generate(torch.tensor([PROMPTS[2]]), max_new_tokens=8)[0].tolist()


def saved_as(source: Path, target: Path, shard_size: str) -> Path:
    model = transformers.AutoModelForCausalLM.from_pretrained(source)
    model.save_pretrained(target, max_shard_size=shard_size)
    transformers.AutoTokenizer.from_pretrained(source).save_pretrained(target)
    return target


def test_shards_that_the_index_does_not_name_are_left_alone(folder: Path, tmp_path: Path) -> None:
    served = make_folder(tmp_path / "served", seed=2)
    shutil.copytree(saved_as(folder, tmp_path / "new", "600KB"), served, dirs_exist_ok=True)
    expect_tokens_of_transformers(served)


def test_a_backup_beside_the_weights_is_left_alone(folder: Path, tmp_path: Path) -> None:
    served = saved_as(folder, tmp_path / "served", "1GB")
    old = saved_as(make_folder(tmp_path / "sharded", seed=2), tmp_path / "old", "1GB")
    shutil.copy(old / "model.safetensors", served / "model_old.safetensors")
    expect_tokens_of_transformers(served)


@pytest.mark.parametrize("keeps_embedding", [True, False])
def test_a_tied_models_stored_head_is_used(tmp_path: Path, keeps_embedding: bool) -> None:
    served = saved_as(make_folder(tmp_path / "sharded", tie_word_embeddings=True), tmp_path / "served", "1GB")
    tensors = load_file(served / "model.safetensors")
    tensors["lm_head.weight"] = torch.randn_like(tensors["model.embed_tokens.weight"])
    if not keeps_embedding:
        del tensors["model.embed_tokens.weight"]
    save_file(tensors, served / "model.safetensors", {"format": "pt"})
    expect_tokens_of_transformers(served)


def test_two_sets_of_weights_are_refused(folder: Path, tmp_path: Path) -> None:
    shutil.copytree(folder, saved_as(folder, tmp_path, "1GB"), dirs_exist_ok=True)
    with pytest.raises(ValueError, match="delete the older"):
        Llama(tmp_path, 1, Options())


def test_a_missing_shard_is_named_by_those_that_need_it(tmp_path: Path) -> None:
    shard = min(make_folder(tmp_path).glob("model-*"))
    shard.unlink()
    with pytest.raises(ValueError, match=shard.name):
        Llama(tmp_path, 1, Options()).spec()
    named = Llama(tmp_path, 5, Options(revision="1"))
    assert named.spec()
    named.load(3)  # its own layer is in other shards
    with pytest.raises(ValueError, match=shard.name):
        named.load(0)


def test_an_adapter_is_refused(tmp_path: Path) -> None:
    (make_folder(tmp_path) / "adapter_config.json").write_text("{}")
    with pytest.raises(ValueError, match="PEFT adapter"):
        Llama(tmp_path, 1, Options())


def test_weights_that_change_after_the_digest_are_refused(tmp_path: Path) -> None:
    model = Llama(make_folder(tmp_path), 1, Options())
    model.spec()
    make_folder(tmp_path, seed=2)
    with pytest.raises(ValueError, match="changed while"):
        model.load(0)
