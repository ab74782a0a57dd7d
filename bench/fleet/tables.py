"""Prints tables in Markdown."""

from collections.abc import Iterable


def spread(values: Iterable[float], *shares: float) -> str:
    ordered = sorted(values)
    if not ordered:
        return "-"
    return " / ".join(f"{ordered[min(int(share * len(ordered)), len(ordered) - 1)]:.0f}" for share in shares)


def row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def header(names: str) -> None:
    print()
    row(*names.split("; "))
    row(*["---"] * len(names.split("; ")))
