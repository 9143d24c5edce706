#!/usr/bin/env python3
"""Times the release of clean timeouts on a cluster of this machine. Run it as root, since it holds the writers.

one    Times out one payment at a time, beside one to a mule whose alert dates the checks' end. Use an idle cluster.
burst  Holds all writers once, under a load that you run beside it, and times the releases from the stall's end.
"""

import argparse
import json
import statistics
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

from faults import Node, hold_writer

Json = dict[str, Any]


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.token = (folder / "admin.token").read_text().strip()
        members = Node(folder, 0, "").settings["cluster"]["members"]
        self.url = f"http://{members[0]['host']}:{members[0]['port']}"
        self.pids = [Node(folder, number, "").pid() for number in range(len(members))]
        self.threads = ThreadPoolExecutor(len(members) + 1)

    def call(self, path: str, body: Json | None = None) -> Json:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", "Prefer": "wait=10"}
        request = urllib.request.Request(self.url + path, json.dumps(body).encode() if body else None, headers)
        with urllib.request.urlopen(request, timeout=30) as reply:
            return dict(json.load(reply))

    def feed(self, name: str, after: int) -> Iterator[Json]:
        while (page := self.call(f"/v1/{name}?plain=true&limit=10000&after={after}"))["items"]:
            yield from page["items"]
            after = page["next"]

    def stall(self, seconds: float) -> Iterator[None]:
        """Begins at once, and is over when all of the result is read."""
        return self.threads.map(lambda pid: hold_writer(pid, seconds), self.pids)


def seconds_of(moment: str) -> float:
    return datetime.fromisoformat(moment).timestamp()


def one(cluster: Cluster, times: int) -> None:
    run, waits = time.time_ns(), []
    cluster.call("/v1/flags", {"subject": f"MULE{run}", "flag": "mule"})
    for name in (f"{run}-{number}" for number in range(times)):
        time.sleep(1.5)
        stall = cluster.stall(0.4)
        time.sleep(0.05)
        marker = {"id": f"m{name}", "payer": f"M{name}", "payee": f"MULE{run}", "amount": 1}
        cluster.threads.submit(cluster.call, "/v1/transfers", marker)
        answer = cluster.call("/v1/transfers", {"id": name, "payer": f"A{name}", "payee": f"B{name}", "amount": 1})
        answered = time.time()
        list(stall)
        if answer.get("resolution", {}).get("by") != "late_check":
            raise SystemExit(f"No release: {answer}")
        cluster.call(f"/v1/transfers/m{name}/actions", {"action": "reject", "why": "A marker"})
        waits.append(
            1000 * (answered - seconds_of(cluster.call(f"/v1/transfers/m{name}/alerts")["items"][0]["made_at"]))
        )
    print(f"median_ms={statistics.median(waits):.0f} all_ms=" + ",".join(f"{wait:.0f}" for wait in waits))


def burst(cluster: Cluster, seconds: float) -> None:
    rows, position = cluster.call("/v1/totals")["decisions"], cluster.call("/v1/committed")["announced_through"]
    list(cluster.stall(seconds))
    ended = time.time()
    time.sleep(20)
    last_row = cluster.call("/v1/totals")["decisions"]
    feed = zip(range(rows, last_row), cluster.feed("decisions", rows), strict=False)
    timeouts = {
        row["id"] for _, row in feed if "timeout" in row["reasons"] and seconds_of(row["decided_at"]) < ended + 1
    }
    releases = [each for each in cluster.feed("resolutions", position) if each["id"] in timeouts]
    last = cluster.call(f"/v1/changes?plain=true&limit=1&after={releases[-1]['position'] - 1}")["items"][0]
    half = seconds_of(releases[len(releases) // 2]["at"])
    clean = len(cluster.call("/v1/timeouts?late_check=clean&limit=200")["items"])
    print(
        f"timeouts={len(timeouts)} released={len(releases)} clean_left={clean}",
        f"half_s={half - ended:.2f} last_s={seconds_of(last['at']) - ended:.2f}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["one", "burst"])
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--times", type=int, default=20)
    parser.add_argument("--seconds", type=float, default=2, help="of the burst's stall")
    options = parser.parse_args()
    cluster = Cluster(options.dir)
    if options.what == "one":
        one(cluster, options.times)
    else:
        burst(cluster, options.seconds)


if __name__ == "__main__":
    main()
