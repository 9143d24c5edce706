#!/usr/bin/env python3
"""Times the calls that follow a decision, on a running cluster: bench/follow_ups.py DIR SEED SCALE.

The cluster must hold what `generate` makes of that seed and scale. This takes its hubs' exemptions away.
"""

import csv
import http.client
import json
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

RINGWATCH = Path(__file__).parents[1] / "ringwatch"
HEADER = "Ringwatch-Position"
TIMES, HUBS, LINES = 15, 9, 1000
Row = dict[str, str]


class Caller:
    def __init__(self, url: str, token: str) -> None:
        self._connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=60)
        self._token = token
        self._position = "0"
        self.millis = defaultdict[str, list[float]](list)

    def call(self, label: str, path: str, *rows: object, token: str = "") -> Any:
        """Rows make it a POST. Its time includes that of any refusals."""
        form = "x-ndjson" if len(rows) > 1 else "json"
        headers = {"Authorization": f"Bearer {token or self._token}", "Content-Type": f"application/{form}"}
        body, began = "\n".join(map(json.dumps, rows)), time.monotonic()
        while True:
            self._connection.request("POST" if rows else "GET", f"/v1/{path}", body, headers | {HEADER: self._position})
            reply = self._connection.getresponse()
            answer = reply.read()
            self._position = reply.headers.get(HEADER, self._position)
            if reply.status in (200, 202):
                self.millis[label].append((time.monotonic() - began) * 1000)
                return json.loads(answer.splitlines()[0])
            if reply.status not in (412, 429, 503) or time.monotonic() - began > 30:
                sys.exit(f"{path}: {answer.decode()}")


def early_history(seed: str, scale: str) -> list[Row]:
    with tempfile.TemporaryDirectory() as folder:
        part = f"1/{max(1, round(float(scale) * 15_000))}"
        options = ["--seed", seed, "--scale", scale, "--only", "history", "--part", part]
        subprocess.run([RINGWATCH, "generate", folder, *options], check=True, capture_output=True)
        with next(Path(folder).glob("history*")).open() as lines:
            return list(csv.DictReader(lines))


def trace(caller: Caller, label: str, rows: list[Row]) -> None:
    for within in "P7D", "P90D":
        paths = (f"transfers/{row['id']}/trace?hops=5&within={within}" for row in rows[:TIMES])
        traces = [caller.call(f"trace, {label}, {within}", path) for path in paths]
        legs = [len(each["legs"]) for each in traces]
        cut = sum(any(rest.get("ended") == "limit" for rest in each["resting"]) for each in traces)
        print(f"{label}, {within}: {statistics.median(legs):.0f} legs, at most {max(legs)}; {cut} ended at a limit")


def traces(caller: Caller, history: list[Row]) -> None:
    largest = sorted(history, key=lambda row: -float(row["amount"]))
    hubs = [account for account, _ in Counter(row["payer"] for row in history).most_common(HUBS)]
    caller.call("", "flags", *({"subject": hub, "flag": "exempt"} for hub in hubs))
    trace(caller, "any payment", history)
    trace(caller, "the largest", largest)
    caller.call("", "flags", *({"subject": hub, "flag": "exempt", "remove": True} for hub in hubs))
    into_hubs = [row for row in largest if row["payee"] in hubs][:TIMES]
    trace(caller, "the largest through a hub", into_hubs)
    huge = [row | {"id": str(uuid.uuid4()), "amount": "20000000"} for row in into_hubs]
    caller.call("", "transfers", *huge)
    trace(caller, "20 million through a hub", huge)


def outcomes_and_reports(caller: Caller) -> None:
    rows = caller.call("", f"decisions?limit={4 * LINES}")["items"]
    for row in rows[:TIMES]:
        caller.call("a transfer", f"transfers/{row['id']}")
        caller.call("a report", f"transfers/{row['id']}/report", {"why": "timing"})
        caller.call("an outcome", f"transfers/{row['id']}/outcome", {"outcome": "settled"})
    for first in range(LINES, 4 * LINES, LINES):
        lines = ({"transfer": row["id"], "outcome": "settled"} for row in rows[first : first + LINES])
        caller.call(f"{LINES} outcomes", "outcomes", *lines)


def feeds(caller: Caller, history: list[Row]) -> None:
    bank = caller.call("", f"accounts/{history[0]['payee']}")["bank"]
    token = caller.call("", "tokens", {"name": bank, "role": "bank"})["token"]
    for _ in range(TIMES):
        for feed in "changes", "outcomes", "resolutions", "approvals":
            caller.call(f"a page of {feed}", feed)
        caller.call("a page of account alerts", "account-alerts", token=token)
        caller.call("earlier rules", "rules?version=0")


def second_approvals(caller: Caller) -> None:
    other = caller.call("", "tokens", {"name": "other", "role": "admin"})["token"]
    caller.call("", "rules", {"second_approval_from": "1000"})
    for _ in range(TIMES):
        request = caller.call("a request", "flags", {"subject": f"A{uuid.uuid4().hex}", "flag": "exempt"})
        caller.call("its approval", f"approvals/{request['id']}", {"approve": True}, token=other)
    request = caller.call("", "rules", {"second_approval_from": None})
    caller.call("", f"approvals/{request['id']}", {"approve": True}, token=other)


def main(folder: Path, seed: str, scale: str) -> None:
    history = early_history(seed, scale)
    status = json.loads(subprocess.check_output([RINGWATCH, "status", "--dir", folder, "--json"]))
    caller = Caller(status["nodes"][0]["url"], (folder / "admin.token").read_text().strip())
    traces(caller, history)
    outcomes_and_reports(caller)
    second_approvals(caller)
    feeds(caller, history)
    for label, millis in caller.millis.items():
        if label:
            print(f"{label}: median {statistics.median(millis):.0f} ms, worst {max(millis):.0f} ms")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2], sys.argv[3])
