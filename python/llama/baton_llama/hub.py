"""A model that is named as on the Hugging Face Hub."""

import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path

import httpx
import huggingface_hub as hub
from huggingface_hub.errors import CachedRepoTreeNotFoundError, HFValidationError, OfflineModeIsEnabled

from .folder import Folder, Weights

TIMEOUT = 10  # seconds for the Hub's first answer

# The files beside the weights that are read. The sources of a tokenizer are read only if it has no JSON.
READ = (
    "config.json",
    "generation_config.json",
    "tokenizer.json",
    "tokenizer.*.json",
    "tokenizer_config.json",
    "special_tokens_map.json",
    "added_tokens.json",
    "chat_template.jinja",
    "additional_chat_templates/*.jinja",
)
TOKENIZER_SOURCES = ("vocab.json", "merges.txt", "tokenizer.model", "tekken.json")
# Whoever has loaded both the tokenizer and the model has asked for these.
ALWAYS_ASKED = tuple(name for name in READ if "*" not in name)
# Nearly every model has these.
USUAL = ("tokenizer_config.json", "tokenizer.json", "generation_config.json")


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
        wanted = (*READ, *TOKENIZER_SOURCES, "adapter_config.json", "*.safetensors.index.json")
        super().__init__(download(name, self.commit, wanted), self.commit)
        self.name = name

    def descriptions(self) -> tuple[str, ...]:
        """Caches of one commit differ in their other files, by who filled them."""
        return READ if (self.path / "tokenizer.json").is_file() else READ + TOKENIZER_SOURCES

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
        local = not can_list(name, commit) or hub.is_offline_mode()
        return Path(
            hub.snapshot_download(
                name, revision=commit, allow_patterns=list(patterns), local_files_only=local
            )
        )


def can_list(name: str, commit: str) -> bool:
    """A download first needs the commit's list of files, and waits for the Hub with no limit."""
    try:
        hub.get_cached_repo_tree(name, revision=commit)
    except CachedRepoTreeNotFoundError:
        try:
            hub.model_info(name, revision=commit, timeout=TIMEOUT)
        except (httpx.HTTPError, OfflineModeIsEnabled) as error:
            # The cache also notes the files that a commit lacks. Any other may only be unfetched.
            for file in ALWAYS_ASKED if notes_absences(name, commit) else USUAL:
                if hub.try_to_load_from_cache(name, file, revision=commit) is None:
                    print(f"The cache lacks {file} of {name}", file=sys.stderr)
                    raise
            print(f"Using only the cached files of {name}, since the Hub failed: {error}", file=sys.stderr)
            return False
    return True


def notes_absences(name: str, commit: str) -> bool:
    """A cache that was filled through a mirror, or by a download of all files, has no such notes."""
    config = hub.try_to_load_from_cache(name, "config.json", revision=commit)
    return isinstance(config, str) and (Path(config).parents[2] / ".no_exist" / commit).is_dir()


@contextmanager
def explained(name: str) -> Iterator[None]:
    try:
        yield
    except (OSError, httpx.HTTPError, HFValidationError) as error:
        cause = " ".join(str(error).split())
        if isinstance(error, httpx.TransportError):
            cause = f"the Hub cannot be reached: {cause}"
        raise ValueError(f"{name} is no folder, and cannot be fetched from Hugging Face: {cause}") from error
