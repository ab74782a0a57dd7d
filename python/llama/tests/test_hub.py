"""Models by name, from a stand-in for the Hub."""

import hashlib
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import httpx
import huggingface_hub
import pytest
from huggingface_hub import constants
from huggingface_hub.errors import EntryNotFoundError
from huggingface_hub.utils._http import default_client_factory
from tiny import make_folder

from baton_llama.model import Llama, Options

NAME = "ferns/tiny"
OLD, NEW = "a" * 40, "b" * 40


@dataclass
class Hub:
    commits: dict[str, Path]
    main: str = OLD
    reachable: bool = True
    is_mirror: bool = False  # its refusals name no commit, so a cache cannot note them
    downloaded: list[str] = field(default_factory=list)

    def answer(self, request: httpx.Request) -> httpx.Response:
        if not self.reachable:
            raise httpx.ConnectError("no route")
        match request.url.path.removeprefix("/api/models").removeprefix(f"/{NAME}").split("/")[1:]:
            case [] | ["revision", _]:
                return httpx.Response(200, json={"id": NAME, "sha": self.main})
            case ["tree", commit]:
                root = self.commits[commit]
                files = {str(f.relative_to(root)): f for f in root.rglob("*") if f.is_file()}
                entries = [
                    {"type": "file", "path": name, "size": f.stat().st_size, "oid": tag(f)}
                    for name, f in files.items()
                ]
                return httpx.Response(200, json=entries)
            case ["resolve", revision, *parts]:
                commit, name = self.main if revision == "main" else revision, "/".join(parts)
                file = self.commits[commit] / name
                if not file.is_file():
                    named = {} if self.is_mirror else {"X-Repo-Commit": commit}
                    return httpx.Response(404, headers=named | {"X-Error-Code": "EntryNotFound"})
                self.downloaded.append(name)
                headers = {"X-Repo-Commit": commit, "ETag": tag(file)}
                return httpx.Response(200, headers=headers, content=file.read_bytes())
        return httpx.Response(404, headers={"X-Error-Code": "RepoNotFound"})


def tag(file: Path) -> str:
    return hashlib.sha256(file.read_bytes()).hexdigest()


@pytest.fixture
def hub(folder: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Hub]:
    served = Hub({OLD: folder, NEW: make_folder(tmp_path / "new", seed=2)})
    monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "cache"))
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", False)
    huggingface_hub.set_client_factory(lambda: httpx.Client(transport=httpx.MockTransport(served.answer)))
    yield served
    huggingface_hub.set_client_factory(default_client_factory)


def start_stage(revision: str | None = None) -> tuple[str, float]:
    """Return its settings and a sum of its weights."""
    model = Llama(NAME, 1, Options(revision=revision))
    return model.spec().settings, model.load(0).embedding.get_parameter("weight").sum().item()


def fill_cache(hub: Hub, but: str = "") -> None:
    """Ask for files one by one, as transformers does, also for some that the commit lacks."""
    names = {file.name for file in hub.commits[NEW].iterdir() if file.is_file()}
    for name in (names | {"added_tokens.json", "special_tokens_map.json"}) - {but}:
        with suppress(EntryNotFoundError):
            huggingface_hub.hf_hub_download(NAME, name, revision=NEW)


def test_a_gateway_downloads_no_weights(hub: Hub) -> None:
    spec = Llama(NAME, 1, Options()).spec()
    assert not [name for name in hub.downloaded if name.endswith(".safetensors")]
    assert spec.name == NAME
    assert spec.settings == start_stage()[0]


def test_a_restart_keeps_its_weights_when_the_hubs_change(hub: Hub) -> None:
    first = start_stage()
    hub.main = NEW
    assert start_stage() == first


@pytest.mark.usefixtures("hub")
def test_another_commit_has_other_settings() -> None:
    (old_settings, old_weights), (new_settings, new_weights) = start_stage(), start_stage(NEW)
    assert old_settings != new_settings
    assert old_weights != new_weights


def test_only_the_first_start_needs_the_network(hub: Hub) -> None:
    hub.reachable = False
    with pytest.raises(ValueError, match="the Hub cannot be reached: no route"):
        start_stage()
    hub.reachable = True
    first = start_stage()
    hub.reachable = False
    assert start_stage() == first


@pytest.mark.parametrize("is_mirror", [False, True])
@pytest.mark.parametrize("offline", [True, False])
def test_a_cache_that_lacks_unread_files_serves_the_same_version(
    hub: Hub, monkeypatch: pytest.MonkeyPatch, offline: bool, is_mirror: bool
) -> None:
    hub.is_mirror = is_mirror
    fill_cache(hub)
    (hub.commits[NEW] / "train_results.json").write_text("{}")
    with monkeypatch.context() as patch:
        patch.setattr(constants, "HF_HUB_OFFLINE", offline)
        patch.setattr(hub, "reachable", False)
        cached = start_stage(NEW)
    assert start_stage(NEW) == cached


@pytest.mark.parametrize("offline", [False, True])
@pytest.mark.parametrize(
    "unfetched",
    ["generation_config.json", "chat_template.jinja", "added_tokens.json", "special_tokens_map.json"],
)
def test_a_partial_cache_is_no_version_while_the_hub_is_down(
    hub: Hub, monkeypatch: pytest.MonkeyPatch, offline: bool, unfetched: str
) -> None:
    (hub.commits[NEW] / unfetched).write_text("{}")
    fill_cache(hub, but=unfetched)
    hub.reachable = False
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", offline)
    with pytest.raises(ValueError, match="the Hub cannot be reached"):
        start_stage(NEW)


@pytest.mark.parametrize("offline", [False, True])
def test_a_partial_cache_with_no_notes_is_no_version(
    hub: Hub, monkeypatch: pytest.MonkeyPatch, offline: bool
) -> None:
    hub.is_mirror = True
    (hub.commits[NEW] / "generation_config.json").write_text("{}")
    fill_cache(hub, but="generation_config.json")
    hub.reachable = False
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", offline)
    with pytest.raises(ValueError, match="the Hub cannot be reached"):
        start_stage(NEW)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="llama-cache-lacks-further-template")
def test_a_cache_that_lacks_a_further_template_is_no_version(hub: Hub) -> None:
    further = hub.commits[NEW] / "additional_chat_templates"
    further.mkdir()
    (further / "tool_use.jinja").write_text("{{ tools }}")
    fill_cache(hub)
    hub.reachable = False
    with suppress(ValueError):
        cached = start_stage(NEW)
        hub.reachable = True
        assert start_stage(NEW) == cached


@pytest.mark.usefixtures("hub")
@pytest.mark.parametrize("name", ["ferns/other", "/no/such/folder"])
def test_a_wrong_name_is_refused(name: str) -> None:
    with pytest.raises(ValueError, match=f"{name} is no folder"):
        Llama(name, 1, Options())
