"""The files of a Hugging Face model."""

import hashlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
from safetensors import safe_open
from transformers import AutoConfig, GenerationConfig, PreTrainedConfig

FAMILIES = ("llama", "mistral", "qwen2", "qwen3")
ROTATIONS = ("default", "linear", "llama3", "yarn")  # the others change as a generation grows


class Folder:
    """A model on disk, which this engine can run."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.weights = sorted(path.glob("model*.safetensors"))
        if not self.weights or not (path / "config.json").is_file():
            raise ValueError(f"{path} needs a config.json and model*.safetensors")
        self.config = AutoConfig.from_pretrained(path, local_files_only=True)
        check(self.config)

    def end_of_text(self) -> set[int]:
        ends = self.config.eos_token_id
        if (self.path / "generation_config.json").is_file():
            ends = GenerationConfig.from_pretrained(self.path, local_files_only=True).eos_token_id or ends
        return {ends} if isinstance(ends, int) else set(ends or ())

    def digest(self, revision: str | None) -> str:
        """Identify the configuration, the tokenizer, the template, and the weights or their revision."""
        patterns = ("*.json", "*.jinja", "*/*.jinja", "merges.txt", "tokenizer.model")
        files = sorted(file for pattern in patterns for file in self.path.glob(pattern))
        if revision is None:
            files += self.weights
        with ThreadPoolExecutor(8) as pool:
            digests = list(pool.map(file_digest, files))
        return hashlib.sha256(repr((revision, digests)).encode()).hexdigest()[:32]

    def tensors(self, prefix: str) -> dict[str, torch.Tensor]:
        """Read only the tensors whose names begin with a prefix, and leave that off."""
        found: dict[str, torch.Tensor] = {}
        for file in self.weights:
            with safe_open(file, "pt") as opened:
                names = [name for name in opened.keys() if name.startswith(prefix)]  # noqa: SIM118 - no dict
                found |= {name.removeprefix(prefix): opened.get_tensor(name) for name in names}
        return found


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
