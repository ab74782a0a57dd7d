"""A model that is named as on the Hugging Face Hub."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path

import httpx
import huggingface_hub as hub
from huggingface_hub.errors import HFValidationError

from .folder import DESCRIPTIONS, Folder, Weights

TIMEOUT = 10  # seconds for the Hub's first answer


def open_model(source: str | Path, revision: str | None) -> Folder:
    """A folder comes before a name on the Hub, as in transformers."""
    if not Path(source).is_dir():
        return Snapshot(str(source), revision)
    folder = Folder(Path(source), revision)
    _ = folder.weights  # so that a gateway also refuses a folder without them
    return folder


class Snapshot(Folder):
    """One commit of a model, in huggingface_hub's cache. The commit names the weights."""

    def __init__(self, name: str, revision: str | None) -> None:
        self.commit = commit_of(name, revision)
        super().__init__(download(name, self.commit, DESCRIPTIONS), self.commit)
        self.name = name

    @cached_property
    def weights(self) -> Weights:
        """Only a stage needs them, and its loading has no time limit."""
        named = getattr(self.config, "transformers_weights", None)
        # Some models have a second copy for another library, such as consolidated.safetensors.
        download(self.name, self.commit, ["*.safetensors" if named else "model*.safetensors"])
        return Weights(self.path, self.config)


def commit_of(name: str, revision: str | None) -> str:
    """Keep to the cached commit, so that a stage that restarts matches its peers and needs no network."""
    with explained(name):
        config = hub.try_to_load_from_cache(name, "config.json", revision=revision)
        if not isinstance(config, str):
            hub.model_info(name, revision=revision, timeout=TIMEOUT)  # a download would retry for long
            config = hub.hf_hub_download(name, "config.json", revision=revision)
    return Path(config).parent.name


def download(name: str, commit: str, patterns: Sequence[str]) -> Path:
    with explained(name):
        return Path(
            hub.snapshot_download(
                name, revision=commit, allow_patterns=list(patterns), local_files_only=hub.is_offline_mode()
            )
        )


@contextmanager
def explained(name: str) -> Iterator[None]:
    try:
        yield
    except (OSError, httpx.HTTPError, HFValidationError) as error:
        cause = " ".join(str(error).split())
        if isinstance(error, httpx.TransportError):
            cause = f"the Hub cannot be reached: {cause}"
        raise ValueError(f"{name} is no folder, and cannot be fetched from Hugging Face: {cause}") from error
