"""The files of a Hugging Face model."""

import hashlib
import json
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from pathlib import Path

import torch
from safetensors import safe_open
from transformers import AutoConfig, GenerationConfig, PreTrainedConfig

FAMILIES = ("llama", "mistral", "qwen2", "qwen3")
ROTATIONS = ("default", "linear", "llama3", "yarn")  # the others change as a generation grows
TIED = {"lm_head": "model.embed_tokens", "model.embed_tokens": "lm_head"}
DESCRIPTIONS = ("*.json", "*.jinja", "*/*.jinja", "merges.txt", "tokenizer.model")
"""The files beside the weights that an answer may depend on."""


class Folder:
    """A model on disk, which this engine can run."""

    def __init__(self, path: Path, revision: str | None) -> None:
        self.path = path
        self.name = path.resolve().name
        self.revision = revision
        if not (path / "config.json").is_file():
            raise ValueError(f"{path} needs a config.json")
        if (path / "adapter_config.json").exists():
            raise ValueError(f"{path} has a PEFT adapter, which is not supported; merge it into the weights")
        self.config = AutoConfig.from_pretrained(path, local_files_only=True)
        check(self.config)

    @cached_property
    def weights(self) -> "Weights":
        return Weights(self.path, self.config)

    def end_of_text(self) -> set[int]:
        ends = self.config.eos_token_id
        if (self.path / "generation_config.json").is_file():
            ends = GenerationConfig.from_pretrained(self.path, local_files_only=True).eos_token_id or ends
        return {ends} if isinstance(ends, int) else set(ends or ())

    def descriptions(self) -> tuple[str, ...]:
        return DESCRIPTIONS

    def digest(self) -> str:
        """Identify the configuration, the tokenizer, the template, and the weights or their revision."""
        files = sorted(file for pattern in self.descriptions() for file in self.path.glob(pattern))
        if self.revision is None:
            files += map(present, self.weights.files)
        with ThreadPoolExecutor(8) as pool:
            digests = list(pool.map(file_digest, files))
        return hashlib.sha256(repr((self.revision, digests)).encode()).hexdigest()[:32]


class Weights:
    """A folder's tensors."""

    def __init__(self, path: Path, config: PreTrainedConfig) -> None:
        self.path = path
        self.config = config
        self.places = places(weights_file(path, config))
        self.files = sorted(set(self.places.values()))
        self.stamps = stamps(self.files)

    def tensors(self, prefix: str) -> dict[str, torch.Tensor]:
        """Read only the tensors whose names begin with a prefix, and leave that off."""
        found: dict[str, torch.Tensor] = {}
        for name, file in self.places.items():
            if name.startswith(prefix):
                with safe_open(present(file), "pt") as opened:
                    found[name.removeprefix(prefix)] = opened.get_tensor(name)
        return found

    def stored_as(self, name: str) -> str:
        """A tied pair stands in for each other, but only where one of the two is not stored."""
        stands_in = self.config.tie_word_embeddings and f"{name}.weight" not in self.places
        return TIED.get(name, name) if stands_in else name

    def check_unchanged(self) -> None:
        """Weights that were replaced after the digest would serve under the old ones' name."""
        if stamps(self.files) != self.stamps:
            raise ValueError(f"the weights in {self.path} changed while they were being loaded")


def weights_file(path: Path, config: PreTrainedConfig) -> Path:
    """Choose the weights, or their index, as transformers does. A folder often keeps an earlier version's."""
    if named := getattr(config, "transformers_weights", None):
        return path / str(named)
    whole, index = path / "model.safetensors", path / "model.safetensors.index.json"
    if not whole.is_file() and not index.is_file():
        raise ValueError(f"{path} needs a {whole.name} or a {index.name}")
    if not whole.is_file():
        return index
    shards = set(places(index).values()) if index.is_file() else {whole}
    if shards != {whole} and all(file.is_file() for file in shards):
        raise ValueError(f"{path} has both {whole.name} and the shards of {index.name}; delete the older")
    return whole


def places(file: Path) -> dict[str, Path]:
    """Return the file of each tensor."""
    if file.suffix == ".json":
        return {
            name: file.parent / shard for name, shard in json.loads(file.read_bytes())["weight_map"].items()
        }
    with safe_open(present(file), "pt") as opened:
        return dict.fromkeys(opened.keys(), file)


def present(file: Path) -> Path:
    if not file.is_file():
        raise ValueError(f"the weights in {file} are missing")
    return file


def stamps(files: list[Path]) -> list[tuple[int, int, int]]:
    """With --revision, a process needs only its own shards."""
    stats = (file.stat() for file in files if file.is_file())
    return [(stat.st_ino, stat.st_size, stat.st_mtime_ns) for stat in stats]


def check(config: PreTrainedConfig) -> None:
    """Refuse what would load and then give wrong answers."""
    if config.model_type not in FAMILIES:
        raise ValueError(f"the model is a {config.model_type}, and not one of {', '.join(FAMILIES)}")
    if config.rope_parameters["rope_type"] not in ROTATIONS:
        raise ValueError(f"the rope type {config.rope_parameters['rope_type']} is not supported")
    if getattr(config, "sliding_window", None):
        raise ValueError("a sliding window is not supported")
    if getattr(config, "quantization_config", None):
        raise ValueError("quantized weights are not supported")


def file_digest(path: Path) -> str:
    digest = hashlib.sha256()
    with path.open("rb") as file:
        while block := file.read(1 << 20):
            digest.update(block)
    return digest.hexdigest()
