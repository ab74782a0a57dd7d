"""Prints a gateway's moves, resumes and long gaps, in ms from the run's start: digest.py START HISTORY_FOLDER."""

import contextlib
import gzip
import json
import sys
import zlib
from datetime import datetime
from pathlib import Path

from results import ID_LENGTH

LONG_GAP_MS = 200


def main(start: int, folder: Path) -> None:
    def since_start(moment: str) -> int:
        return round((datetime.fromisoformat(moment).timestamp() - start) * 1000)

    for path in folder.glob("v1-*.jsonl.gz"):
        with (
            contextlib.suppress(EOFError, zlib.error, gzip.BadGzipFile),
            gzip.open(path) as lines,
        ):  # a kill tears the end of a file
            for record in map(json.loads, lines):
                if move := record.get("move"):
                    verdict = move.get("silent_ns", 0) // 10**6, move.get("waited_for", "")
                    at, name = since_start(move["at"]), move["from"]["name"]
                    print("move", at, move["id"][-ID_LENGTH:], name, move["reason"], *verdict, sep="\t")
                elif (trace := record["trace"])["outcome"] != "running":
                    began, gap = since_start(trace["began"]), trace.get("longest_gap", {})
                    if trace.get("resumes"):
                        first = trace.get("first_token", {})
                        print(
                            "resume",
                            began,
                            trace["id"][-ID_LENGTH:],
                            first.get("duration_ns", 0) // 10**6,
                            "; ".join(first.get("causes", [])),
                            sep="\t",
                        )
                    if (length := gap.get("duration_ns", 0) // 10**6) >= LONG_GAP_MS:
                        print(
                            "gap",
                            began + gap["after_ns"] // 10**6,
                            trace["id"][-ID_LENGTH:],
                            length,
                            "; ".join(gap.get("causes", [])),
                            sep="\t",
                        )


if __name__ == "__main__":
    main(int(sys.argv[1]), Path(sys.argv[2]))
