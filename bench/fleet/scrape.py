"""Prints some of baton's metrics each second, when they have changed: scrape.py START SECONDS TOKEN HOST:PORT..."""

import re
import sys
import time
import urllib.request

WANTED = re.compile(
    r"baton_(stage_(busy_seconds|batches|positions|generations|spares|lag|backlog|uncopied)"
    r"|gateway_(exposed|generations|moves|suspicions|evictions|refused|relayed|tokens|cells|complaints)"
    r"|link_sessions|proxy_(resum|errors|cut|gateway_avoided))"
    r"|process_(resident_memory|cpu_seconds|network_transmit)"
)


def main(start: int, duration: int, token: str, addresses: list[str]) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    last: dict[tuple[int, str], str] = {}
    for second in range(duration):
        if time.time() > start + second + 1:
            continue
        time.sleep(max(0, start + second + 0.5 - time.time()))
        for process, address in enumerate(addresses):
            try:
                with opener.open(
                    urllib.request.Request(f"http://{address}/metrics", headers={"Authorization": f"Bearer {token}"}),
                    timeout=1,
                ) as reply:
                    lines = reply.read().decode().splitlines()
            except OSError:
                continue
            for name, _, value in (line.rpartition(" ") for line in lines if WANTED.match(line)):
                if last.get((process, name)) != value:
                    last[process, name] = value
                    print(second, process, name, f"{float(value):.7g}", sep="\t")


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3], sys.argv[4:])
